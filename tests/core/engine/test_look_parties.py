"""A look costs in proportion to its aircraft, and finds the same however it is divided."""

import numpy as np
import pytest

from skywatch.core.intake.records import UPTIME
from skywatch.core.model.sites import make_sites
from skywatch.core.second_look import company, listened
from skywatch.core.second_look.company import HEARERS, TAUGHT, TEACHERS, Company, Hearings
from skywatch.core.second_look.listened import Listened, told_between
from tests.core.engine.stage import HEAD, Stage, cruise
from tests.core.engine.test_late import ASIDE, hold


def company_of(hearers, lats):
    """`hearers` has each aircraft's receivers, once for each sample."""
    pairs = [receiver << 24 | aircraft for aircraft in hearers for receiver in hearers[aircraft]]
    hearings = Hearings()
    for half in np.array_split(pairs, 2):
        hearings.add(half)
        hearings.counted()
    return Company(hearings, make_sites([*map(str, lats)], lats, 8.0, 0.0))


@pytest.mark.parametrize("most", [company.MOST_RECEPTIONS, 1], ids=["one party", "eight"])
def test_every_spoof_is_found_among_only_some_of_the_receivers(most, monkeypatch):
    monkeypatch.setattr(company, "MOST_RECEPTIONS", most)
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
    assert 300 - HEARERS - 3 <= len(heard.spare) <= 300 - HEARERS
    assert not {7, 8, 9} & set(heard.spare)


def test_a_spoof_is_found_though_some_of_its_hearers_are_spare(monkeypatch):
    monkeypatch.setattr(company, "HEARERS", 5)
    stage = hold(Stage().fly(0, 10).fly(30, 70), 10, 30, 40, ASIDE, by=range(8))
    stage.model.clocks["island"] = 0
    stage.run()
    assert "afterwards" in stage.incidents[0].evidence


def test_an_aircraft_with_hundreds_of_hearers_brings_only_its_best_hearers_teachers():
    others = {1000 * (1 + r) + k: [r] for r in range(300) for k in range(TEACHERS + 5)}
    best = range(100, 100 + TAUGHT)
    heard = company_of({1: [*range(300), *best, *best], **others}, np.linspace(50, 51, 300))
    (party,) = heard.parties([1])
    taught = sorted(others[each][0] for each in party.everyone - {1})
    assert taught == sorted([*best] * (TEACHERS - 1))  # it is one of their teachers itself


def test_parties_are_of_neighbours_and_leave_no_aircraft_out(monkeypatch):
    monkeypatch.setattr(company, "MOST_RECEPTIONS", 30)
    heard = company_of({1: [0], 2: [1], 3: [2], 4: [3]}, [10.0, 60.0, 11.0, 61.0])
    parties = heard.parties([1, 2, 3, 4, 5])
    assert sorted(sorted(party.wanted - {5}) for party in parties) == [[1, 3], [2, 4]]
    assert sum(5 in party.wanted & party.everyone for party in parties) == 1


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
