import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.core.engine.outcome import FIXED, Verdict
from skywatch.formats.alerts import event_table
from skywatch.formats.steps import Position
from skywatch.live.delivery.crowds import REACH_KM
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.steps import advance
from skywatch.live.delivery.stories import length, points
from skywatch.offline.dispatching import BothLoops
from tests.live.delivery.desk import REGIONS, Desk
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, outcome, verdict, with_fix

AIRPORT = (44.0, 3.0)


class Run(Desk):
    fixed = np.zeros(0, FIXED)

    def at(self, second, *changes, verdicts=(), behind_s=0.0):
        now = BEGAN + second
        told = [replace(each, issued=float(now), time=now - 0.5) for each in changes]
        decided = replace(outcome(verdicts, told, issued=now), fixed=self.fixed)
        notices = self.take(decided, behind_s).notices
        return [(each.event.state, each.seqs) for each in notices]

    def events(self):
        return [each.latest.area_event for each in self.state.incidents()]


def ring(count, state, centre=WEST, first=1, at=lambda _: AIRPORT):
    """Aircraft 111 km from the centre."""
    turns = np.linspace(0, 2 * np.pi, count, endpoint=False)
    places = np.add(centre, np.c_[np.sin(turns), np.cos(turns) / np.cos(np.radians(50))]).tolist()
    return [change(first + n, state, tuple(p), at=at(p)) for n, p in enumerate(places)]


def test_an_event_is_announced_once_and_says_where_it_strikes_and_sends():
    run = Run()
    assert run.at(0, *ring(12, "opened")) == []
    assert run.at(5) == [("opened", {"west": 1})]
    assert run.at(60, *ring(12, "updated")) == run.at(140) == []
    event = run.notices[0].event
    assert (event.sent_to_lat, event.sent_to_lon, event.shift_km) == (*AIRPORT, None)
    assert (event.struck_lat, event.struck_lon) == pytest.approx(WEST, abs=0.02)
    assert (event.struck_radius_km, event.incident_count) == (pytest.approx(111, abs=2), 12)
    assert run.at(141, *ring(12, "closed")) == [("ended", {"west": 2})]
    assert run.at(142) == []
    assert event_table(run.notices)["state"].to_pylist() == ["opened", "ended"]


def test_an_event_that_goes_unheard_carries_on_as_the_same_and_is_given_up_at_last():
    run = Run()
    run.at(0, *ring(3, "opened"))
    run.at(5)
    assert run.at(91) == [] and run.described()[0].unheard
    assert run.at(600, *ring(3, "updated"), *ring(2, "opened", first=10)) == []
    assert len(set(run.events())) == 1 and not run.described()[0].unheard
    assert run.at(2399) == [] and run.at(2400) == [("ended", {"west": 2})]
    assert run.notices[-1].event.ending == "unheard"
    run.at(2500, *ring(2, "opened", first=20))
    assert len(set(run.events())) == 2


def test_an_event_has_recovered_once_most_of_its_aircraft_are_cleared():
    run = Run()
    run.at(0, *ring(5, "opened"))
    run.at(40, *ring(5, "closed")[2:])
    assert run.at(91) == [("ended", {"west": 2})]
    assert run.notices[-1].event.ending == "recovered"


def test_an_operator_whom_an_event_reaches_later_is_told_then():
    run = Run()
    run.at(0, *ring(3, "opened"))
    run.at(5)
    assert run.at(9, verdicts=[verdict(1, EAST, began=BEGAN)]) == [("opened", {"east": 1})]
    assert run.at(40, *ring(3, "closed")) == [("ended", {"east": 2, "west": 2})]
    assert len(event_table(run.notices)) == 2


def test_neighbours_with_nothing_in_common_do_not_chain():
    run = Run()
    run.fixed = with_fix(200)
    for n in range(26):
        here = 49.3 + n * 11 % 26 / 18, 4.3 + n * 7 % 26 / 18
        claim = here + 0.02 * 3 ** (n % 5) * np.array([np.sin(2.4 * n), np.cos(2.4 * n)])
        run.at(20 * n, change(n, "opened", here, at=tuple(claim.tolist())))
    assert set(run.events()) == {None}


def test_one_offset_makes_an_event_of_aircraft_struck_at_different_times():
    run = Run()
    for n, opened in enumerate(ring(4, "opened", at=lambda p: (p[0] + 0.27, p[1]))):
        run.at(20 * n, opened)
    event = run.state.areas.describe(*set(run.events()), BEGAN)
    assert (event.shift_km, event.shift_bearing, event.sent_to_lat) == (30, 0, None)


def test_a_burst_is_one_event_whatever_it_claims_and_takes_in_whom_it_surrounds():
    run, rng = Run(), np.random.default_rng(0)
    run.at(0, *ring(12, "opened", at=lambda p: tuple((p + rng.normal(0, 1, 2)).tolist())))
    run.at(40, replace(change(99, "opened", WEST, at=EAST), true_radius_km=None))
    assert set(run.events()) == {run.notices[0].event.area_event}


@pytest.mark.parametrize("jam", [lambda _: AIRPORT, lambda p: (p[0] + 2, p[1])])
@pytest.mark.parametrize("claim", [EAST, (50.02, 5.0)])
def test_a_new_spoof_of_another_kind_is_not_swallowed_by_a_jam(jam, claim):
    run = Run()
    run.at(0, *ring(12, "opened", at=jam))
    run.at(40, change(99, "opened", WEST, at=claim))
    assert run.events()[-1] is None


def test_an_aircraft_that_is_struck_twice_is_counted_once():
    run = Run()
    run.at(0, *ring(5, "opened"))
    run.at(40, *ring(5, "closed")[1:])
    run.at(50, change(2, "opened", WEST, at=AIRPORT, began=BEGAN + 50))
    event = run.state.areas.describe(*set(run.events()), BEGAN)
    assert (event.aircraft_count, event.incident_count) == (5, 6)


def two_that_meet(run, closed=(), sent=None):
    """They begin together 640 km apart, and then the sky between them is struck too."""
    run.at(0, *ring(5, "opened", (50, 1), at=sent or any_way), *ring(3, "opened", (50, 10), 10))
    run.at(6)
    run.at(20, *closed)
    run.at(30, *(change(20 + n, "opened", (50, 3 + n / 3), at=AIRPORT) for n in range(9)))
    run.at(31)


def test_two_events_that_meet_stay_two_if_they_send_their_victims_to_different_places():
    two_that_meet(run := Run(), sent=lambda _: (56.0, 3.0))
    told = [(e.state, e.aircraft_count, e.sent_to_lat) for e in run.described()]
    assert told == [("opened", 5, 56.0), ("opened", 12, AIRPORT[0])]


def test_of_two_announced_events_that_meet_the_younger_merges_and_its_heir_gains_its_counts():
    two_that_meet(run := Run(), ring(3, "closed", (50, 10), 10)[:1])
    heir, merged = run.described()
    assert (merged.merged_into, merged.state, heir.renewal) == (heir.area_event, "ended", "grew")
    counts = [(each.incident_count, each.aircraft_count) for each in (heir, merged)]
    assert counts == [(17, 17), (12, 12)]
    assert {each.area_event for each in run.spells} == {heir.area_event}
    assert {each.latest.area_event for each in run.state.open.values()} == {heir.area_event}


@pytest.mark.parametrize("seed", [0, 1, 2, 32, 79])
def test_any_history_gives_each_operator_one_opening_and_one_ending(seed):
    rng, state, rebuilt = np.random.default_rng(seed), Dispatcher(), Dispatcher()
    now, flying, dispatching, told = BEGAN, {}, BothLoops(state), {}
    for last in [False] * 300 + [True]:
        now += 1900 if last else int(rng.choice([1, 1, 1, 10, 60, 700]))
        changes = []
        for address in [] if last else rng.choice(25, rng.integers(6), replace=False).tolist():
            word = rng.choice(["updated", "closed"]).item() if address in flying else "opened"
            heard, at = (50, rng.uniform(0, 20)), (AIRPORT, WEST, EAST)[rng.integers(3)]
            began = flying.setdefault(address, now)
            changes.append(change(address, word, heard, at=at, began=began, issued=now))
            if word == "closed":
                del flying[address]
        decided = outcome(changes=changes, issued=now)
        dispatching.take(decided, REGIONS.route(decided))
        if last or rng.random() < 0.7:  # else some shard is behind
            dispatching.review(now, now)
        if last or rng.random() < 0.5:  # else the log is slow
            advance(rebuilt, step := dispatching.step(now, Position(0, [])))
            assert rebuilt == state
            for name in rebuilt.areas.events:
                rebuilt.areas.describe(name, now)
            for notice in step.notices:
                for operator in notice.seqs:
                    key = operator, notice.event.area_event
                    told.setdefault(key, []).append(notice.event.state)
    assert {tuple(states) for states in told.values()} == {("opened", "ended")}


def test_a_stall_does_not_end_an_event_whose_attack_goes_on():
    run = Run()
    run.at(0, *ring(3, "opened"))
    run.at(5)
    assert run.at(100, behind_s=45) == run.at(102, *ring(3, "updated")) == []
    run.at(140, *ring(3, "closed")[1:])
    assert run.at(193, behind_s=45) == []
    assert run.at(193) == [("ended", {"west": 2})]


def test_an_attack_that_comes_and_goes_in_a_backlog_is_still_announced():
    run = Run()
    run.at(0, *ring(3, "opened"))
    assert run.at(1, *ring(3, "closed")) == [("opened", {"west": 1}), ("ended", {"west": 2})]


def test_a_few_aircraft_that_are_dragged_one_way_are_one_event():
    run = Run()
    for n, opened in enumerate(ring(3, "opened")):
        claim = opened.true_lat + 0.01 * (n + 1), opened.true_lon
        run.at(30 * n, replace(opened, lat=claim[0], lon=claim[1], true_radius_km=0.3))
    assert None not in run.events() and len(set(run.events())) == 1


def test_so_are_a_few_that_jump_alike_from_tracks_that_were_only_coarsely_checked():
    run = Run()
    for n, opened in enumerate(ring(3, "opened")):
        claim = {"lat": opened.true_lat + 1, "lon": opened.true_lon}
        run.at(25 * n, replace(opened, **claim, true_radius_km=50.0, largest_offset_km=110.5))
    assert None not in run.events() and len(set(run.events())) == 1


@pytest.mark.parametrize(("apart_s", "events"), [(0.1, 1), (20, 0)])
def test_a_few_aircraft_far_apart_are_one_event_if_they_were_struck_at_once(apart_s, events):
    run = Run()
    for n in range(4):
        here = 48.0 + 1.2 * n, 5.0
        opened = change(n + 1, "opened", here, at=(here[0] + 0.3, 5.5 - n))
        unplaced = dict.fromkeys(["true_lat", "true_lon", "true_radius_km"])
        run.at(5 + 22 * n, replace(opened, spoofed_from=BEGAN + apart_s * n, **unplaced))
    assert len(set(run.events())) == 1 and len(set(run.events()) - {None}) == events


def test_an_event_does_not_take_in_an_older_spoof_that_it_surrounds():
    run, rng = Run(), np.random.default_rng(0)
    older = replace(change(99, "opened", WEST, at=EAST), true_radius_km=None)
    run.at(0, older)
    run.at(120, replace(older, state="updated"))
    run.at(163, *ring(12, "opened", at=lambda p: tuple((p + rng.normal(0, 1, 2)).tolist())))
    run.at(168)
    assert run.events()[0] is None and run.notices[0].event.spoofed_from == BEGAN + 162.5


def test_nor_one_that_happens_to_be_like_one_of_its_many():
    run, rng = Run(), np.random.default_rng(0)
    older = change(99, "opened", WEST, at=AIRPORT)
    run.at(0, older)
    run.at(60, *ring(12, "opened", at=lambda p: tuple((p + rng.normal(0, 1, 2)).tolist())))
    run.at(70, ring(12, "updated")[0])
    run.at(80, replace(older, state="updated"))
    assert run.events()[0] is None


def test_but_a_spoofers_first_victim_belongs_to_its_event():
    run = Run()
    run.at(0, change(99, "opened", WEST, at=AIRPORT))
    run.at(60, *ring(12, "opened"))
    assert len(set(run.events())) == 1


def test_an_event_is_not_renewed_as_its_incidents_are():
    run, (first, second, third) = Run(), ring(3, "updated")
    run.at(0, *(replace(each, confidence="unconfirmed") for each in ring(3, "opened")))
    run.at(10, replace(first, confidence="confirmed", renewed=BEGAN + 10.0))
    run.at(20, replace(second, confidence="unconfirmed", renewed=BEGAN + 20.0))
    run.at(30, replace(third, confidence="unconfirmed", renewed=BEGAN + 30.0))
    assert [event.renewed for event in run.state.areas.events.values()] == [None]


@pytest.mark.parametrize(
    ("km", "witnesses", "ends"), [(500, 8, True), (500, 3, False), (5, 8, False)]
)
def test_a_far_spoof_that_its_hearers_no_longer_find_is_over_uncleared(km, witnesses, ends):
    run, rows = Run(), [verdict(n, WEST, began=BEGAN) for n in (1, 2, 3)]
    for row in rows:
        row["witnesses"] = 9
    run.at(0, *(replace(each, largest_offset_km=km) for each in ring(3, "opened")), verdicts=rows)
    for row in rows:
        row["verdict"], row["witnesses"] = Verdict.INSUFFICIENT_COVERAGE, witnesses
    later = np.tile(np.concatenate(rows), 80)
    later["time"] = BEGAN + (1 + np.arange(240) // 3) / 2
    run.at(41, verdicts=later[:, None])
    assert run.at(91) == [("ended", {"west": 2})] * ends


def test_a_small_spoof_on_another_bearing_does_not_join_a_jam_of_drag_offs():
    run = Run()
    run.at(0, *ring(12, "opened", at=lambda p: (p[0] + 0.05, p[1])))
    run.at(60, change(99, "opened", WEST, at=(49.95, 5.0)))
    assert run.events()[-1] is None


@pytest.mark.parametrize(
    ("sent", "claim", "own_fields"),
    [
        pytest.param(lambda _: AIRPORT, EAST, {}, id="elsewhere"),
        pytest.param(lambda p: (p[0] + 0.03, p[1]), (50.3, 5), {}, id="much further"),
        pytest.param(lambda p: (p[0] + 2, p[1]), EAST, {"true_radius_km": None}, id="unplaced"),
    ],
)
def test_an_event_does_not_speak_for_another_spoof(sent, claim, own_fields):
    run = Run()
    run.at(0, *ring(12, "opened", at=sent))
    run.at(20, replace(change(99, "opened", WEST, at=claim), **own_fields))
    run.at(40)
    assert run.events()[-1] is None


def test_neighbours_that_are_dragged_late_and_not_placed_are_not_sent_to_one_place():
    run, unplaced = Run(), dict.fromkeys(["true_lat", "true_lon", "true_radius_km"])
    run.at(0, *ring(12, "opened", at=lambda p: (p[0] + 0.01, p[1])))
    late = (change(99 + n, "opened", (50, 6.2), at=(50 + n / 50, 5)) for n in range(4))
    run.at(40, *(replace(each, largest_offset_km=0.9, **unplaced) for each in late))
    run.at(50)
    assert len(run.described()) == 1 and None not in run.events()


def test_one_attack_in_four_manners_is_one_event():
    manners = [
        lambda _: AIRPORT,
        lambda p: (p[0] + 2, p[1]),
        lambda p: (p[0], p[1] + 0.02),
        any_way,
    ]
    run, rings = Run(), [ring(24, "opened", at=each) for each in manners]
    for second in range(4):
        run.at(second, *rings[second][second::4])
    run.at(10)
    assert len(run.events()) == 24 and {*run.events()} == {run.notices[0].event.area_event}


def any_way(at):
    return at[0] + 0.05 * float(np.sin(99 * at[1])), at[1] + 0.07 * float(np.cos(99 * at[1]))


def test_the_incidents_of_a_shard_that_stalled_through_an_attack_join_its_event():
    run = Run()
    run.at(0, *ring(5, "opened"))
    run.at(5)
    cleared = [replace(each, spoofed_until=BEGAN + 20) for each in ring(5, "closed")]
    assert run.at(50, *cleared, behind_s=55) == []
    held = outcome(changes=[change(99, "opened", WEST, at=AIRPORT)], issued=BEGAN + 60)
    run.take(held, behind_s=55)
    assert set(run.events()) == {run.notices[0].event.area_event}


def test_an_event_ends_when_its_last_incident_is_given_up():
    run, (silent, cleared) = Run(), ring(2, "closed")
    run.at(0, *ring(2, "opened"))
    run.at(5)
    assert run.at(500, cleared) == []
    run.at(1800, replace(silent, ending="unheard", spoofed_until=BEGAN))
    assert run.notices[-1].event.ending == "unheard"


def dragged_by(spoofers):
    """Three aircraft, each of which is drawn north by any spoofer that has it in reach."""
    return [
        change(n + 1, "opened", (50, lon), at=(50.05, lon))
        for n, lon in enumerate((1, 2, 9))
        if (length(points(spoofers) - points([(50, lon)])) <= REACH_KM).any()
    ]


def test_a_few_distant_drags_may_have_one_spoofer_or_two_so_each_is_told_alone():
    run, changes = Run(), dragged_by([(50, 5)])
    assert changes == dragged_by([(50, 0)]) + dragged_by([(50, 11)])
    for n, each in enumerate(changes):
        run.at(20 * n, each)
    assert run.events() == [None] * 3


@pytest.mark.parametrize("spoofer", [(50, 5), (50, 8)], ids=["the event's", "another"])
def test_a_newcomer_that_is_sent_to_the_events_place_is_taken_for_its_victim(spoofer):
    """No alert shows whose it is. It has alerts of its own all the same."""
    run, place = Run(), (50, 6)
    run.at(0, *ring(12, "opened"))
    assert length(points([spoofer]) - points([place])) <= REACH_KM
    run.at(50, change(99, "opened", place, at=AIRPORT))
    assert len(run.events()) == 13 and len(set(run.events())) == 1


def test_an_operator_whose_incident_closed_before_a_merger_is_told_of_the_heir():
    two_that_meet(run := Run(), ring(3, "closed", (50, 10), 10)[:1])
    heir = run.described()[0].area_event
    told = [n.event.state for n in run.notices if "east" in n.seqs and n.event.area_event == heir]
    assert told == ["opened"]


@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_spoof_that_outlives_its_event_stays_in_it_until_it_is_renewed(is_renewed):
    run = Run()
    run.at(0, *ring(5, "opened"))
    run.at(40, *ring(5, "closed")[1:])
    assert run.at(91) == [("ended", {"west": 2})]
    run.at(125, replace(ring(5, "updated")[0], renewed=BEGAN + 125.0 if is_renewed else None))
    assert (run.events()[-1] is None) == is_renewed


@pytest.mark.parametrize(
    ("sent", "frozen", "claim", "own", "after_s"),
    [
        pytest.param(lambda _: AIRPORT, False, EAST, {}, 2, id="in the same burst"),
        pytest.param(lambda at: (at[0] + 0.03, at[1]), False, (50.08, 5), {}, 20, id="further"),
        pytest.param(any_way, True, (50.05, 5), {}, 20, id="not frozen"),
        pytest.param(any_way, True, EAST, {}, 60, id="far, in a frozen jam"),
        pytest.param(any_way, False, (50.05, 5), {}, 60, id="no one manner"),
        pytest.param(lambda _: AIRPORT, False, (None, None), {}, 25, id="undecoded"),
        pytest.param(
            lambda at: (at[0] + 0.05, at[1]),
            False,
            (50.06, 5),
            {"true_radius_km": 0.1},
            20,
            id="only roughly alike",
        ),
    ],
)
def test_a_different_spoof_in_an_events_area_raises_an_alarm(sent, frozen, claim, own, after_s):
    run, manner = Run(), {"evidence": EVIDENCE[Reason.FROZEN].finding} if frozen else {}
    run.at(0, *(replace(each, **manner) for each in ring(12, "opened", at=sent)))
    if after_s > 6:
        run.at(6)
    run.at(after_s, replace(change(99, "opened", WEST, at=claim), **own))
    run.at(after_s + 10)
    *own, other = (each.latest for each in run.state.incidents())
    assert strays_of(run) == ({other.incident} if other.area_event else set())
    assert len({each.area_event for each in own} - {None}) == 1


def test_many_unrelated_spoofs_at_once_may_be_one_attack_but_its_mark_covers_no_later_one():
    run, rng = Run(), np.random.default_rng(0)
    run.fixed = with_fix(200)
    for n in range(40):
        here = np.add(WEST, rng.uniform(-0.8, 0.8, 2))
        claim = here + rng.normal(0, 1, 2) * 3.0 ** (n % 4 - 3)
        spoofed = change(n + 1, "opened", tuple(here.tolist()), at=tuple(claim.tolist()))
        run.at(0 if n < 20 else n, replace(spoofed, true_radius_km=0.2))
    run.at(50)
    run.at(55)
    later = [each.latest for each in run.state.incidents()[20:]]
    assert {each.incident for each in later if each.area_event} == strays_of(run)


def strays_of(run):
    (event,) = run.state.areas.events.values()
    return event.news.strays


MANNERS = {
    "one place": lambda _: AIRPORT,
    "one offset": lambda at: (at[0] + 2, at[1]),
    "one drag": lambda at: (at[0] + 0.02, at[1]),
}


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("manner", MANNERS)
def test_a_later_victim_is_no_stray_until_it_is_sent_elsewhere(manner, fails_over):
    run, sent = Run(), MANNERS[manner]
    run.at(0, *ring(12, "opened", at=sent))
    run.at(6)
    run.at(30, later := change(99, "opened", WEST, at=sent(WEST)))
    run.at(40)
    assert None not in run.events() and not strays_of(run)
    if fails_over:
        run.fail_over()
    moved = replace(later, state="updated", lat=EAST[0], lon=EAST[1])
    run.at(41, moved)
    run.at(46)
    run.at(50, moved)
    assert strays_of(run) == {later.incident}
    assert run.state.open[later.incident].latest.renewed == BEGAN + 46


def test_a_later_victim_that_stands_still_is_no_stray_of_an_event_that_freezes():
    def seen(second, changes):
        rows = [
            verdict(int(each.aircraft, 16), (each.lat, each.lon), began=BEGAN, time=BEGAN + second)
            for each in changes
        ]
        run.at(second, verdicts=rows)

    run, first = Run(), ring(12, "opened", at=any_way)
    later = change(99, "opened", WEST, at=(50.05, 5))
    for second, changes in (0, first), (20, [later]):
        run.at(second, *changes)
        for after_s in range(1, 9):
            seen(second + after_s, changes)
    assert None not in run.events() and not strays_of(run)


def test_an_event_whose_victims_are_all_sent_elsewhere_is_one_alarm():
    run = Run()
    run.at(0, *ring(12, "opened"))
    run.at(6)
    run.at(30, *ring(12, "updated", at=lambda _: EAST))
    for second in range(31, 45):
        run.at(second)
    assert run.described()[0].renewal == "spoofs" and not strays_of(run)


def test_an_event_whose_offset_grows_by_leaps_is_no_alarm():
    run = Run()
    for second, degrees in (0, 0.1), (20, 0.5), (40, 1.5):
        state = "updated" if second else "opened"
        run.at(second, *ring(12, state, at=lambda p, north=degrees: (p[0] + north, p[1])))
        for after_s in range(1, 12):
            run.at(second + after_s)
    assert run.described()[0].renewal is None and not strays_of(run)
