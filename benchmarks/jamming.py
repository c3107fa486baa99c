"""How soon jamming is announced, and how often it is announced when there is none.

    python benchmarks/jamming.py [--seeds 1 2 3] [CASE...]

Each case is simulated and scored in memory. The honest ones take a few minutes each.
"""

import argparse
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from skywatch.base.jit import Array
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS, Jamming, Loss, Scenario
from skywatch.testbed.simulator.simulation import Simulation

_JAM = Jamming(no_fix=1, after_s=0, lasts_s=40)
_JAMMED = Scenario(quiet_s=40, duration_s=90, other_frames=1, broken_gps=0.01, jamming=_JAM)
_COAST = replace(SCENARIOS["coast"], attacks=(), quiet_s=40, duration_s=90)
_HONEST = Scenario(
    quiet_s=0,
    duration_s=600,
    all_frames=True,
    broken_gps=0.03,
    mishaps_per_hour=3,
    faults_per_hour=12.5,
    liars=0.03,
    jamming=Jamming(aircraft=1, no_fix=1, dropout=0.4, after_s=200, lasts_s=50),
)

CASES = {
    "300": _JAMMED,
    **{str(n): replace(_JAMMED, jamming=replace(_JAM, aircraft=n)) for n in (30, 10, 5, 3)},
    "mixed": replace(_JAMMED, jamming=replace(_JAM, no_fix=2 / 3)),
    "blank": replace(_JAMMED, losses=(Loss.BLANK,)),
    "other-frames": replace(_JAMMED, losses=(Loss.NOTHING,)),
    "reduced": replace(_JAMMED, losses=(Loss.NOTHING,), reduce_s=1),
    "no-clocks": replace(_JAMMED, clocks="useless"),
    "gradual": replace(_JAMMED, jamming=replace(_JAM, aircraft=30, spread_s=40)),
    "coast": replace(_COAST, jamming=replace(_JAM, aircraft=12)),
    "honest": _HONEST,
    "honest-hub": replace(_HONEST, hub_receivers=100, hub_aircraft=900, broken_gps=0.1),
    "honest-coast": replace(_HONEST, receivers=14, coast_km=1200, aircraft=160, duration_s=3600),
}


def measure(scenario: Scenario) -> str:
    simulation = Simulation(scenario)
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    dispatching, listed = Dispatching(), set[int]()
    copies = Counter[int]()  # of each aircraft's frames, in the jamming's last 10 s

    def frames() -> Iterator[Array]:
        for second in simulation:
            if 0 <= scenario.quiet_s + _JAM.lasts_s - (second.until - simulation.start) < 10:
                copies.update((second.frames["data"][:, 1:4] @ [1 << 16, 1 << 8, 1]).tolist())
            yield second.frames

    for outcome in pipeline.run(frames()):
        dispatching.take(outcome)
        listed.update(outcome.no_fix["aircraft"].tolist())
    events = [each.event for each in dispatching.finish()]
    opened = [each for each in events if each.state == "opened"]
    jams = [each for each in opened if each.kind == "jamming"]
    if len(outages := simulation.outages) <= 1:
        hours = scenario.aircraft * scenario.duration_s / 3600
        return f"{len(jams)} false in {hours:.0f} flight-hours, with {len(listed)} aircraft listed"
    heard = {each.aircraft for each in outages if copies[each.aircraft] >= 10}
    found = f"of {len(outages)}, {len(heard)} heard and {len(listed & heard)} of those listed"
    found += f", with {len(listed.difference(each.aircraft for each in outages))} others"
    if not jams:
        return f"{found}; no event"
    last = max(reversed(events), key=lambda each: each.aircraft_count or 0)
    return (
        f"{found}; announced {jams[0].issued - min(each.onset for each in outages):.1f} s after "
        f"the first loss; {len(opened)} announced; the largest counts {last.no_fix_count} with no "
        f"fix and {last.spoofed_count} of {len(simulation.episodes)} spoofed, "
        f"for {last.spoofed_until - last.spoofed_from:.0f} s"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    arguments = parser.parse_args()
    for name in arguments.cases or CASES:
        for seed in arguments.seeds:
            result = measure(replace(CASES[name], seed=seed, world_seed=seed))
            print(f"{name}, seed {seed}: {result}", flush=True)
