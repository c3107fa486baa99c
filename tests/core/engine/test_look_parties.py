"""A look costs in proportion to its aircraft, and finds the same however it is divided."""

import numpy as np
import pytest

from skywatch.core.intake.records import RECEPTION, UPTIME
from skywatch.core.model.sites import make_sites
from skywatch.core.second_look import company, gathering, listened, look
from skywatch.core.second_look.company import HEARERS, Company, Hearings
from skywatch.core.second_look.gathering import Gathering
from skywatch.core.second_look.listened import Listened, told_between
from tests.core.engine.stage import HEAD, Stage, cruise
from tests.core.engine.test_late import ASIDE, hold


def copies_of(hearers):
    """`hearers` has each aircraft's receivers, once for each copy."""
    copies = np.zeros(sum(map(len, hearers.values())), RECEPTION)
    copies["head"] = np.repeat([*hearers], [*map(len, hearers.values())])
    copies["receiver"] = np.concatenate([*hearers.values()])
    return copies


def company_of(hearers, lats):
    hearings = Hearings()
    for half in np.array_split(copies_of(hearers), 2):
        hearings.add(half)
        hearings.counted()
    return Company(hearings, make_sites([*map(str, lats)], lats, 8.0, 0.0))


@pytest.mark.parametrize(
    "limits",
    [
        [],
        [(gathering, "MOST_RECEPTIONS")],
        [(gathering, "MOST_RECEPTIONS"), (gathering, "MOST_BYTES"), (gathering, "PIECE")],
        [(look, "MOST_ACCUSED")],
        [(look, "_SUSPECTS_AT_ONCE")],
    ],
    ids=["one party", "eight", "eight readings", "a case each", "each one's verdicts apart"],
)
def test_every_spoof_is_found_among_only_some_of_the_receivers(limits, monkeypatch):
    for module, name in limits:
        monkeypatch.setattr(module, name, 1)
    stage, spoofed = Stage(), {HEAD, HEAD + 3, HEAD + 7}
    for head in range(HEAD, HEAD + 8):
        how = {"by": [1, 3, 4, 6, 7], "head": head}
        stage.fly(0, 10, **how).fly(30, 70, **how)
        hold(stage, 10, 30, 40, ASIDE if head in spoofed else cruise, **how)
    stage.run()
    assert {int(each.aircraft, 16) for each in stage.incidents} == {h & 0xFFFFFF for h in spoofed}


def test_a_hubs_aircraft_share_a_few_hearers_and_a_thinly_heard_one_keeps_all_its_own():
    hub = {aircraft: [*range(300)] for aircraft in range(1, 50)}
    heard = company_of(hub | {99: [7, 8, 9]}, np.linspace(50, 51, 300))
    assert HEARERS <= len(heard.everyone.receivers) <= HEARERS + 3
    assert {7, 8, 9} <= set(heard.everyone.receivers)


def test_a_spoof_is_found_though_some_of_its_hearers_are_spare(monkeypatch):
    monkeypatch.setattr(company, "HEARERS", 5)
    stage = hold(Stage().fly(0, 10).fly(30, 70), 10, 30, 40, ASIDE, by=range(8))
    stage.model.clocks["island"] = 0
    stage.run()
    assert "afterwards" in stage.incidents[0].evidence


def test_an_aircraft_with_hundreds_of_hearers_brings_only_its_best():
    best = [*range(100, 100 + HEARERS)]
    heard = company_of({1: [*range(300), *best, *best]}, np.linspace(50, 51, 300))
    assert heard.everyone.receivers.tolist() == best


def test_an_aircraft_that_two_heard_is_not_looked_at():
    heard = company_of({1: [0, 1] * 50, 2: [2, 3, 4]}, np.linspace(50, 51, 5))
    assert [each.tolist() for each in heard.everyone] == [[2], [2, 3, 4]]


def test_parties_are_of_neighbours_and_leave_no_aircraft_out():
    hearers = {aircraft: 3 * aircraft + np.arange(3) for aircraft in range(4)}
    heard = company_of(hearers, np.repeat([10.0, 60.0, 11.0, 61.0], 3) + np.arange(12) / 100)
    halves = heard.halves(heard.everyone)
    assert sorted(sorted(party.aircraft) for party in halves) == [[0, 2], [1, 3]]


@pytest.mark.parametrize("pieces", [5, 50, 200])
def test_what_is_held_stays_within_bounds_however_much_comes_and_nothing_is_lost(
    pieces, monkeypatch
):
    monkeypatch.setattr(gathering, "MOST_RECEPTIONS", 4000)
    monkeypatch.setattr(gathering, "MOST_BYTES", 100_000)
    hearers = {aircraft: aircraft + np.arange(5) for aircraft in range(60)}
    heard, copies = company_of(hearers, np.linspace(10, 60, 64)), copies_of(hearers)
    copies["body"] = np.random.default_rng(0).integers(1 << 56, size=len(copies))
    pieces_of_half, parties, done = np.array_split(copies, 2) * pieces, [heard.everyone], []
    while parties:
        gathered = Gathering(heard, parties)
        for piece in pieces_of_half:
            gathered.add([piece])
            assert sum(pile.size for pile in gathered._piles) <= 100_000
        for party, own in gathered.emptied():
            count = sum(map(len, own))
            assert count == pieces * np.isin(copies["receiver"], party.receivers).sum()
            assert count <= 4000 or len(party.aircraft) == 1
            done += party.aircraft.tolist()
        parties = gathered.put_off
    assert sorted(done) == [*hearers]


@pytest.mark.parametrize("most", [2, 1000])
def test_uptimes_are_kept_as_unbroken_spans_and_told_no_sooner_than_they_pass(most, monkeypatch):
    monkeypatch.setattr(listened, "_MOST_UNJOINED", most)
    pieces = [(t - 16, t, 0) for t in range(90, 140)] + [(95, 105, 1), (111, 120, 1), (110, 112, 1)]
    listening = Listened(100, 130)
    for part in np.array_split(np.random.default_rng(0).permutation(np.array(pieces, UPTIME)), 9):
        listening.add(part)
    spans = listening.spans()
    assert spans.tolist() == [(100, 130, 0), (100, 105, 1), (110, 120, 1)]
    assert told_between(spans, 107, 108).tolist() == [(100, 108, 0)]
    assert told_between(spans, 119.5, 121).tolist() == [(100, 121, 0), (110, 120, 1)]
