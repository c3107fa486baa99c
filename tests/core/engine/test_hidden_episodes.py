"""An aircraft's episodes get the same incidents, whichever of them a backlog hid, and for how long.

SKYWATCH_SEEDS=1000:1300 runs other flights.
"""

import os
from functools import partial, reduce
from math import inf
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from skywatch.core.engine.backlogs import Review
from skywatch.core.engine.carryover import CARRYOVER, carryover_after
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.episodes import span_of
from skywatch.core.engine.outcome import began_of
from skywatch.core.intake.records import BACKLOG, empty_batch
from skywatch.core.second_look import look
from skywatch.core.second_look.case import Episode
from skywatch.core.second_look.planning import Look
from skywatch.core.second_look.telling import cause_of, finding
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.looking_back import LookingBack
from tests.core.engine.stage import EVERYONE, HEAD, T0, Stage, cruise, passing_by
from tests.core.engine.test_late import ASIDE, hold
from tests.live.delivery.outcomes import WEST, change

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:12").split(":")))


def flight(spoofs, hidden, length_s, spoofed=lambda t, km: cruise(t / 2, north_km=km)):
    """After its start and end, a spoof has its size in km, and a hidden span when it comes."""
    stage = Stage()
    for t in np.arange(0, length_s, 0.5):
        km = next((km for since, until, km in spoofs if since <= t < until), 0)
        late_s = next((comes - t for since, until, comes in hidden if since <= t < until), 0)
        truth = cruise(t / 2)
        claim = spoofed(t, km) if km else truth
        stage.send(t, claim, truth, late_s=late_s, flags=BACKLOG * bool(late_s))
    return stage


def incidents_of(stage):
    """Each one's span and ending, as its last change has them."""
    stage.run()
    opened = [each.incident for each in stage.incidents if each.state == "opened"]
    last = {each.incident: each for each in stage.incidents if each.state != "paused"}
    assert sorted(opened) == sorted(last)
    return sorted((it.spoofed_from - T0, it.spoofed_until - T0, it.ending) for it in last.values())


def assert_told(stage, spoofs):
    found = incidents_of(stage)
    assert [ending for *_, ending in found] == ["cleared"] * len(spoofs)
    spans = np.ravel([each[:2] for each in found])
    assert spans == pytest.approx(np.ravel([each[:2] for each in spoofs]), abs=5)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_episode_has_one_incident_with_its_own_times(seed):
    random, spoofs, hidden, end = Random(seed), [], [], 0
    for _ in range(random.randint(2, 4)):
        since = end + random.randint(45, 70)
        spoofs.append((since, end := since + random.randint(8, 25), random.choice([20, 150, -60])))
        if random.random() < 0.7:
            hidden.append([since - random.randint(2, 6), end + random.randint(2, 6)])
    together = end + random.uniform(8, 40)
    for span in hidden:
        span.append(random.choice([together, span[1] + random.uniform(4, 150)]))
    length_s = max([end, *(comes for *_, comes in hidden)]) + 80
    assert_told(flight(spoofs, hidden, length_s), spoofs)


TWO = (40, 55, 150), (100, 115, 150)


@pytest.mark.parametrize(
    "hidden",
    [[(38, 57, 120), (98, 117, 120)], [(38, 57, 108)], [(38, 57, 200), (98, 117, 120)]],
    ids=["both hidden", "the second is open", "the first comes last"],
)
def test_a_hidden_episode_is_told_though_its_aircraft_has_another(hidden):
    assert_told(flight(TWO, hidden, 260), TWO)


def test_an_episode_between_a_look_and_the_closing_of_its_incident_is_told():
    spoofs = (40, 55, 150), (120, 135, 150)
    assert_told(flight(spoofs, [(38, 110, 112), (118, 137, 200)], 260), spoofs)


def test_clean_verdicts_from_before_a_look_count_towards_closing_its_incident():
    spoofs = (47, 57, 150), (111, 136, 150)
    assert_told(flight(spoofs, [(44, 62, 76), (109, 142, 200)], 260), spoofs)


def with_teachers(stage, length_s):
    """From other traffic a look learns the clocks that keep a spoof convicted."""
    for k in range(10):
        place = passing_by(60 * np.cos(k), 60 * np.sin(k), 2.0 * k)
        stage.fly(0, length_s, place, place, head=HEAD + 1 + k)
    return stage


def alerts_of(stage):
    dispatching = Dispatching(locates=False)
    for outcome in stage.outcomes:
        dispatching.take(outcome)
    dispatching.finish()
    spells = [e for e in {e.key: e for e in dispatching.spells}.values() if not e.merged_into]
    return [each.alert for each in dispatching.deliveries], spells


@pytest.mark.parametrize(
    "hidden",
    [(38, 70, 95), (60, 92, 100), (38, 70, 150), (60, 92, 150)],
    ids=["its start", "its end", "its start, once closed", "its end, once closed"],
)
def test_a_spoof_that_a_backlog_hid_in_part_has_its_whole_times(hidden):
    assert_told(stage := with_teachers(flight([(40, 90, 150)], [hidden], 180), 100), [(40, 90)])
    alerts, (spell,) = alerts_of(stage)
    assert [each.state for each in alerts].index("closed") == len(alerts) - 1
    assert (spell.since - T0, spell.last_seen - T0) == pytest.approx((40, 90), abs=5)
    if hidden[-1] < 120:  # it was still open
        for alert in alerts[-2:]:
            assert np.subtract(span_of(alert), T0) == pytest.approx((40, 90), abs=5)


@pytest.mark.parametrize("hidden_until", [260, 280], ids=["its start", "all of it"])
def test_a_spoof_that_takes_two_looks_has_one_incident_with_its_whole_times(hidden_until):
    stage = with_teachers(flight([(40, 275, 150)], [(38, hidden_until, 330)], 380), 290)
    assert_told(stage, [(40, 275)])


def test_a_look_closes_no_incident_that_verdicts_opened_and_gives_the_next_spoof_its_own():
    spoofs = (40, 60, 150), (110, 125, 150)
    first, second = incidents_of(with_teachers(flight(spoofs, [(50, 165, 180)], 170), 190))
    assert first == pytest.approx((40, 60, None), abs=2)
    assert second == pytest.approx((110, 125, "cleared"), abs=2)


@pytest.mark.parametrize("hidden", [(38, 57, 170), (98, 117, 170)], ids=["first", "second"])
def test_two_spoofs_that_claim_one_spot_are_two_episodes(hidden):
    assert_told(flight(TWO, [hidden], 220, lambda _, km: cruise(0, north_km=km)), TWO)


@pytest.mark.parametrize("hidden", [(50, 90, 110), (38, 102, 110), (70, 150, 160), (50, 90, 170)])
def test_a_pause_or_a_recovery_that_a_backlog_hid_shows_in_the_spells(hidden):
    stage = flight([(40, 60, 150), (82, 100, 150)], [hidden], 200)
    assert_told(with_teachers(stage, 150), [(40, 100)])
    spells = sorted(alerts_of(stage)[1], key=lambda each: each.since)
    assert [each.ending for each in spells] == ["recovered"] * 2
    times = [time - T0 for each in spells for time in (each.since, each.last_seen)]
    assert times == pytest.approx([40, 60, 82, 100], abs=3)


def test_without_clocks_a_hidden_leap_back_is_no_further_spoofing():
    stage = flight([(40, 200, 20)], [(190, 240, 250)], 260)
    stage.model.clocks["island"] = 0
    stage._rows = [
        (*row[:2], row[2] + 999 * (k * k % 97), *row[3:]) for k, row in enumerate(stage._rows)
    ]
    ((_, until, _),) = incidents_of(stage)
    assert until < 201


def test_a_long_hidden_pause_parts_the_spells_of_the_incident_that_outlasted_it():
    stage = flight([(35, 60, 150), (105, 150, 150)], [(50, 110, 125)], 200)
    with_teachers(stage, 130).run()
    spells = sorted(alerts_of(stage)[1], key=lambda each: each.since)
    times = [time - T0 for each in spells for time in (each.since, each.last_seen)]
    assert times == pytest.approx([35, 60, 105, 150], abs=3)


def test_a_larger_offset_that_only_a_backlog_shows_renews_the_incident():
    stage = flight([(35, 55, 3), (55, 75, 150), (75, 130, 3)], [(53, 78, 100)], 140)
    with_teachers(stage, 100).run()
    alerts = alerts_of(stage)[0]
    assert alerts[0].largest_offset_km < 5 and alerts[-1].largest_offset_km > 100
    assert alerts[-1].renewed > T0 + 100


def test_a_message_that_is_convicted_as_it_arrives_prolongs_no_spoof():
    stage = Stage().fly(0, 20).fly(20, 30, claim := partial(cruise, north_km=150))
    stage.model.radios["zero"] = stage.model.radios["zero_ends"] = 0  # so no time is proven
    verdicts = stage.fly(30, 40, claim, late_s=60, flags=BACKLOG).fly(101, 140).run()
    assert any(each["verdict"] == "suspect" and each["time"] > T0 + 90 for each in verdicts)
    alerts, spells = alerts_of(stage)
    ends = [each.spoofed_until for each in alerts] + [each.last_seen for each in spells]
    assert max(ends) - T0 == pytest.approx(40, abs=2)


def test_an_incident_that_closes_as_it_opens_leaves_the_open_one_to_the_next_engine():
    (stage := flight(TWO, [(38, 57, 104)], 115)).run()
    live, _, closed = (each for each in stage.incidents if each.state != "updated")
    assert closed.state == "closed" and closed.incident != live.incident
    (row,) = reduce(carryover_after, stage.outcomes, np.zeros(0, CARRYOVER))
    assert row["incident"] == began_of(live)


def test_a_finding_that_comes_again_after_a_failover_opens_nothing():
    stage, engine = flight(TWO, [(38, 57, 170), (98, 117, 170)], 180), LookingBack()
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
        if alerts := engine.review.alerts:
            break
    tick = partial(Engine.tick, batch=empty_batch(), model=stage.model, now=now, issued=now)
    assert len(tick(engine, review=Review(0.0, alerts))[0].incidents) == 4
    successor = Engine.restore([engine.snapshot()])
    assert not tick(successor, review=Review(0.0, alerts))[0].incidents


@pytest.mark.parametrize(("basis", "told_as"), [("arrived", "000001-1"), ("sent", None)])
def test_a_spoof_whose_messages_were_convicted_as_they_arrived_is_of_that_incident(basis, told_as):
    episode = Episode(change(1, "opened", WEST, issued=T0 + 50), "f", T0 + 60, 8, {"f"}, [], inf)
    row = {"id": "", "seq": 1, "revision": 0, "frame": "f", "time": T0 + 130, "time_basis": basis}
    row |= {"verdict": "suspect", "incident": "000001-1", "resolution_km": inf}
    look = Look(T0, T0 + 100, frozenset([1]))
    assert finding(episode, pa.Table.from_pylist([row]), look).told_as == told_as


def test_a_look_names_a_false_message_though_an_honest_one_arrived_during_the_spoof():
    episode = Episode(
        change(1, "opened", WEST, issued=T0 + 80), "f2", T0 + 101, 8, {"f1", "f2"}, [], inf
    )
    rows = {"honest": ("h", 100), "false": ("f1", 130), "its own": ("f2", 140)}
    issued = pa.Table.from_pylist(
        [
            {
                "id": name,
                "frame": frame,
                "time": T0 + arrived,
                "verdict": "insufficient_coverage",
                "revision": 0,
            }
            for name, (frame, arrived) in rows.items()
        ]
    )
    assert cause_of(episode, issued) == ("its own", T0 + 140)


def test_a_look_proves_many_suspects_in_one_engine(monkeypatch):
    stage, engines = Stage(), []
    for head in range(HEAD, HEAD + 10):
        stage.fly(0, 40, head=head).fly(60, 80, head=head)
        hold(stage, 40, 60, 70, ASIDE, by=EVERYONE, head=head)
    hear = look.hear
    monkeypatch.setattr(look, "hear", lambda *given: engines.append(1) or hear(*given))
    stage.run()
    assert len(stage.incidents) >= 10 and len(engines) == 1
