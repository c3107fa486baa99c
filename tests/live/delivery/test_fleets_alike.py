"""In random skies, a fleet by prefix is sent what the same fleet by address is, once it is named.

SKYWATCH_SEEDS=1000:1100 runs other skies.
"""

import os
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.delivery.forecasts import addressed
from skywatch.live.delivery.operators import read_operators
from skywatch.live.delivery.regions import Regions
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import EVERYDAY, SCENARIOS, Source
from skywatch.testbed.simulator.simulation import Simulation
from skywatch.testbed.simulator.squitter import callsign_of
from tests.live.airspace.skies import feature, written

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:1").split(":")))
PREFIXES = "SIM0", "SIM2", "SIM3", "SIM51", "SIM7", "SIM9"
NAMED_WITHIN_S = 6.0  # of being well heard: an identification comes every 5 s


def sky_of(seed):
    """Every transponder sends all its frames, and each receiver misses about half of them."""
    return replace(
        SCENARIOS["sources"],
        world_seed=seed,
        seed=seed,
        receivers=40,
        aircraft=200,
        duration_s=150,
        twins=0,
        batched=0.3,
        sources=(Source(reach_km=120, on_s=((40, 1e9),)),),
        attacks=EVERYDAY,
        attacks_per_minute=10,
        attack_s=40,
        switch_offs_per_hour=2,
    )


def addresses_in(outcome, kind):
    if kind == "incidents":
        return np.array([int(each.aircraft, 16) for each in outcome.incidents], int)
    rows = getattr(outcome, kind)
    return rows["head"] & 0xFFFFFF if kind == "verdicts" else rows["aircraft"]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_fleet_by_prefix_is_sent_what_the_same_fleet_by_address_is(seed, tmp_path):
    run = Simulation(sky_of(seed))
    pipeline = Pipeline(Model.blank(make_sites(*run.listed)))
    outcomes = [*pipeline.run(second.frames for second in run)]
    heard = {each for o in outcomes for k in ("verdicts", "no_fix") for each in addresses_in(o, k)}
    own = [f"{each:06x}" for each in heard if callsign_of(int(each)).startswith(PREFIXES)]
    fleets = (
        feature(None, id="addresses", addresses=own),
        feature(None, id="prefixes", callsign_prefixes=PREFIXES),
    )
    regions, dispatching = Regions(read_operators(written(tmp_path, *fleets))), Dispatching()
    named, firsts, sent, missed = {}, {}, Counter(), Counter()

    for outcome in outcomes:
        dispatching.take(outcome, routes := regions.route(outcome))
        for kind in routes.__struct_fields__:
            due, got = ({*getattr(routes, kind).of(f)} for f in ("addresses", "prefixes"))
            assert got <= due
            for row, address in enumerate(addresses_in(outcome, kind).tolist()):
                verdict = outcome.verdicts[row] if kind == "verdicts" else None
                if verdict and not verdict["late"]:
                    was_sent = firsts.setdefault((address, verdict["seq"]), row in got)
                    assert was_sent == (row in got), "a revision goes where its verdict went"
                if row in got:
                    named.setdefault(address, outcome.issued)
                    sent[kind] += 1
                elif row in due and not (verdict and verdict["revision"]):
                    assert outcome.issued <= named.get(address, np.inf), (kind, address)
                    missed[kind] += 1

    warnings = [each.warning for each in dispatching.warnings]
    for warning, operators in addressed(warnings, regions):
        if warning.issued > named.get(int(warning.aircraft, 16), np.inf) + NAMED_WITHIN_S:
            assert operators == ["addresses", "prefixes"]
            sent["warnings"] += 1
    spells = {each.key: each for each in dispatching.spells}.values()
    for spell in spells:
        if spell.last_seen > named.get(int(spell.aircraft, 16), np.inf) + NAMED_WITHIN_S:
            assert spell.operators == {"addresses", "prefixes"}, spell
    told = {
        fleet: {each.alert.incident for each in dispatching.deliveries if fleet in each.seqs}
        for fleet in ("addresses", "prefixes")
    }
    assert all(int(each[:6], 16) not in named for each in told["addresses"] - told["prefixes"])
    assert missed["verdicts"] < 0.1 * sent["verdicts"]
    assert seed or sent.keys() >= {"lost", "incidents", "no_fix", "tracks", "warnings"}
