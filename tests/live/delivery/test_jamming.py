import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base.records import join
from skywatch.core.engine.outcome import FIXED, NO_FIX
from tests.live.delivery.desk import Desk
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, outcome, with_fix, without_fix
from tests.live.delivery.test_area_events import AIRPORT, ring


class Sky(Desk):
    """Runs second by second."""

    def __init__(self, *fixed):
        super().__init__()
        self.now, self.fixed, self.listed = float(BEGAN), join(fixed, FIXED), []
        self.run(10)

    def lose(self, count, **fields):
        first = 0x100 * (len(self.listed) + 1)
        self.listed.append(without_fix(count, self.now, self.now, first=first, **fields))

    def run(self, seconds, changes=()):
        for _ in range(seconds):
            self.now = now = self.now + 1
            rows = join(self.listed, NO_FIX)
            rows["time"] = now
            self.listed = [each[~each["regained"]] for each in self.listed]
            told, changes = [replace(each, issued=now, time=now) for each in changes], ()
            decided = replace(outcome(changes=told, issued=now), no_fix=rows)
            decided = decided if now % 5 else replace(decided, fixed=self.fixed)
            self.take(decided)

    def jams(self):
        return [each for each in self.described() if each.state == "opened"]


OPENED, ENDED = ("jamming", "opened"), ("jamming", "ended")


@pytest.mark.parametrize(("jammed", "others"), [(3, 0), (4, 10), (8, 40), (250, 900)])
def test_several_that_lose_their_fix_together_are_one_event_through_a_failover(jammed, others):
    sky = Sky(with_fix(others))
    sky.lose(jammed)
    sky.run(6)
    assert sky.told() == [OPENED] and not sky.told("east")
    sky.fail_over()
    sky.run(120)
    assert sky.told() == [OPENED]
    sky.listed[0]["regained"] = True
    sky.run(95)
    assert sky.told() == [OPENED, ENDED]
    event = sky.notices[-1].event
    assert (event.aircraft_count, event.no_fix_count, event.incident_count) == (jammed, jammed, 0)
    assert event.spoofed_until - event.spoofed_from == pytest.approx(127, abs=3)
    assert (event.struck_lat, event.struck_lon) == pytest.approx(WEST, abs=0.6)


@pytest.mark.parametrize(
    ("count", "others", "fields"),
    [
        pytest.param(2, 0, {}, id="two"),
        pytest.param(4, 900, {}, id="a coincidence at a hub"),
        pytest.param(100, 800, {"lost_there": False}, id="a hub's broken ones"),
        pytest.param(100, 800, {"again": True}, id="a hub's flickering ones"),
        pytest.param(100, 0, {"witnesses": 1}, id="one feeder's word"),
    ],
)
def test_these_are_not_jamming_even_to_a_dispatcher_that_has_just_started(count, others, fields):
    sky = Sky(with_fix(others))
    sky.lose(count, **fields)
    sky.fail_over()
    sky.run(40)
    assert not sky.notices


@pytest.mark.parametrize("seconds", range(20, 25))
def test_receivers_that_fall_silent_do_not_leave_a_sky_of_broken_ones(seconds):
    sky = Sky(with_fix(800))
    sky.lose(80, lost_there=False)
    sky.run(seconds)
    sky.fixed, sky.listed = sky.fixed[:0], []
    sky.run(20)
    assert not sky.notices


def test_a_sky_that_is_jammed_before_it_is_heard_is_an_event_that_hides_its_hearers():
    sky = Sky(with_fix(2))
    sky.lose(15, centre=(50.13, 5.21), lost_there=False, route_lat=np.nan, route_lon=np.nan)
    sky.run(6)
    (event,) = (notice.event for notice in sky.notices)
    assert (event.struck_lat, event.struck_lon, event.struck_radius_km) == (50, 5, 200)


def test_broken_ones_neither_date_an_event_nor_keep_it_going():
    sky = Sky(with_fix(100))
    sky.lose(1)
    sky.run(160)
    sky.lose(50)
    sky.run(10)
    sky.lose(6, lost_there=False)
    sky.run(10)
    sky.listed[1]["regained"] = True
    sky.run(95)
    assert sky.told() == [OPENED, ENDED] and sky.notices[-1].event.spoofed_from == BEGAN + 170


@pytest.mark.parametrize("spoofed_first", [True, False])
def test_a_mixed_event_is_told_once_counts_both_kinds_and_leaves_a_lone_spoof_out(spoofed_first):
    sky = Sky()
    sky.run(20, [lone := change(99, "opened", WEST, at=EAST)])
    sky.run(3, ring(10, "opened") * spoofed_first)
    sky.lose(20)
    sky.run(20)
    sky.run(20, ring(10, "opened") * (not spoofed_first))
    sky.listed[0]["regained"] = True
    sky.run(100)
    assert sky.told() == [OPENED, ENDED]
    event = sky.notices[-1].event
    assert (event.aircraft_count, event.no_fix_count, event.spoofed_count) == (30, 20, 10)
    assert (event.sent_to_lat, event.sent_to_lon) == AIRPORT
    events = {name: each.latest.area_event for name, each in sky.state.open.items()}
    assert events.pop(lone.incident) is None and set(events.values()) == {event.area_event}


def test_far_jammers_are_two_events_until_the_jamming_between_joins_them():
    sky = Sky(with_fix(10, (50, 8.5)))
    sky.lose(20)
    sky.lose(20, centre=(50, 12))
    sky.run(10)
    assert sky.told() == sky.told("east") == [OPENED] and len(sky.jams()) == 2
    sky.fixed = sky.fixed[:0]
    for lon in (7, 8.5, 10):
        sky.lose(20, centre=(50, lon))
    sky.run(10)
    (event,) = sky.jams()
    assert event.no_fix_count == 100
    assert sorted(sky.state.areas.events[event.area_event].told) == ["east", "west"]
    assert 7.5 < event.struck_lon < 9.5 and event.struck_radius_km > 250


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(
    ("jammed", "others", "left"), [(20, 0, 0), (40, 20, 2), (30, 200, 2), (5, 14, 0)]
)
def test_a_jam_whose_receivers_drop_out_is_unheard_and_not_over(jammed, others, left, fails_over):
    sky = Sky(fixed := with_fix(others))
    sky.lose(jammed)
    sky.run(30)
    (listed,) = sky.listed
    sky.fixed, sky.listed = fixed[: 2 * left or None], [listed[:left].copy()]
    sky.run(20)
    if fails_over:
        sky.fail_over()
    sky.listed[0]["regained"] = True  # they have flown out of it
    sky.run(200)
    assert sky.told() == [OPENED] and sky.jams()[0].unheard
    sky.fixed = fixed
    sky.run(10)
    sky.listed = [listed]
    sky.run(100)
    assert sky.told() == [OPENED] and not sky.jams()[0].unheard
    sky.listed[0]["regained"] = True
    sky.run(95)
    assert sky.told() == [OPENED, ENDED] and sky.notices[-1].event.ending == "recovered"


@pytest.mark.parametrize(
    ("heard", "after_s", "ending"), [(20, 40, "recovered"), (0, 1610, "unheard")]
)
def test_a_jam_that_stops_unheard_ends_as_what_is_heard_next(heard, after_s, ending):
    sky = Sky()
    sky.lose(20)
    sky.run(30)
    sky.listed.clear()
    sky.run(200)
    sky.fixed = with_fix(heard)
    sky.run(after_s - 20)
    assert sky.told() == [OPENED]
    sky.run(20)
    event = sky.notices[-1].event
    assert (event.ending, event.spoofed_until) == (ending, pytest.approx(BEGAN + 40, abs=5))


@pytest.mark.parametrize(
    ("recovered", "heard_lat", "told"),
    [(10, 53, [OPENED, ENDED]), (0, 53, [OPENED, ENDED]), (10, 50, [OPENED])],
)
def test_aircraft_that_never_get_their_fix_back_do_not_carry_an_event_away(
    recovered, heard_lat, told
):
    sky = Sky()
    sky.lose(30, lat_per_s=0.002)
    sky.run(30)
    sky.listed[0]["regained"][:recovered] = True
    sky.fixed = join([with_fix(25), with_fix(recovered, (52, 5), first=0x100)], FIXED)
    sky.listed[0]["route_true_lat"] = heard_lat
    sky.run(1200)
    assert sky.told() == told


def test_an_events_circle_does_not_close_round_the_last_to_recover():
    sky = Sky()
    sky.lose(30)
    sky.run(10)
    sky.listed[0]["regained"] = sky.listed[0]["route_lat"] < 50.4
    sky.run(20)
    assert sky.jams()[0].struck_lat == sky.notices[0].event.struck_lat


def test_jamming_that_takes_in_older_spoofing_begins_when_that_did():
    sky = Sky()
    sky.run(30, ring(5, "opened"))
    sky.run(10, ring(5, "opened", first=10))
    sky.run(10, ring(5, "closed"))
    sky.lose(20)
    sky.run(10)
    (event,) = sky.jams()
    assert (event.kind, event.spoofed_from) == ("jamming", BEGAN + 11)


@pytest.mark.parametrize("was_spoofing", [False, True])
def test_jamming_of_other_aircraft_is_no_part_of_an_event_that_has_gone_unheard(was_spoofing):
    sky = Sky()
    sky.lose(0 if was_spoofing else 20)
    sky.run(30, ring(5, "opened") * was_spoofing)
    sky.listed[0] = sky.listed[0][:0]
    sky.run(200)
    sky.lose(20)
    sky.run(10)
    first, second = (notice.event for notice in sky.notices)
    assert first.area_event != second.area_event
    assert (second.state, second.spoofed_from) == ("opened", BEGAN + 240)


@pytest.mark.parametrize("has_stopped", [True, False])
def test_a_jammer_that_frees_half_at_once_may_have_stopped_or_only_weakened(has_stopped):
    """The two skies are the same until the rest have flown out, so it goes on until then."""
    sky = Sky()
    sky.lose(30, lat_per_s=0.002)
    sky.run(30)
    sky.listed[0]["regained"][:15], freed = True, sky.now
    sky.fixed = with_fix(15, first=0x100)
    sky.listed[0]["route_true_lat"] = 53
    sky.run(300)
    assert sky.told() == [OPENED]
    sky.lose(0 if has_stopped else 25)
    sky.run(900)
    assert sky.told() == [OPENED, ENDED][: 1 + has_stopped]
    if has_stopped:
        assert sky.notices[-1].event.spoofed_until == pytest.approx(freed, abs=2)


@pytest.mark.parametrize(("altitude_m", "events"), [(1000, 1), (10_000, 2)])
def test_clean_traffic_between_makes_two_events_unless_it_may_be_under_the_horizon(
    altitude_m, events
):
    sky = Sky(between := with_fix(12, (50, 7.5)))
    sky.fixed["altitude_m"] = np.full(len(between), altitude_m)
    sky.lose(10)
    sky.lose(10, centre=(50, 9.9))
    sky.run(10)
    assert [each.event.no_fix_count for each in sky.notices] == [20 // events] * events


def test_an_aircraft_that_is_next_heard_long_after_does_not_date_the_end():
    sky = Sky()
    sky.lose(20)
    sky.lose(1)
    sky.run(30)
    faint, stopped = sky.listed.pop(), sky.now
    sky.listed[0]["regained"] = faint["regained"] = True
    sky.run(18)
    sky.listed.append(faint)
    sky.run(100)
    assert sky.told() == [OPENED, ENDED]
    assert sky.notices[-1].event.spoofed_until == pytest.approx(stopped, abs=2)


def test_a_jam_that_widens_just_as_it_goes_unheard_is_not_ended_by_those_that_it_spared():
    sky = Sky(with_fix(60, (50, 7.5)))
    sky.lose(20)
    sky.run(30)
    sky.lose(20, centre=(50, 5.5))
    sky.run(7)
    sky.listed.clear()
    sky.run(100)
    assert sky.told() == [OPENED]


def test_a_jam_that_one_receiver_still_hears_is_not_ended_by_more_traffic():
    sky = Sky(with_fix(4))
    sky.lose(10)
    sky.run(30)
    sky.listed[0]["witnesses"], sky.fixed = 1, with_fix(30)
    sky.run(100)
    assert sky.told() == [OPENED]


def test_a_zone_that_aircraft_enter_one_by_one_is_dated_by_the_first():
    sky = Sky(with_fix(26, (52.5, 5)))
    for wait_s in 40, 40, 30, 20, *[7] * 8:
        sky.lose(1)
        sky.run(wait_s)
    sky.run(60)
    (event,) = sky.jams()
    assert (sky.notices[-1].event.spoofed_from, event.no_fix_count) == (BEGAN + 10, 12)


def test_but_not_by_a_loss_that_a_busy_sky_would_have_by_chance():
    sky = Sky(with_fix(100))
    sky.lose(1)
    sky.run(300)
    for _ in range(10):
        sky.lose(4)
        sky.run(3)
    assert {notice.event.spoofed_from for notice in sky.notices} == {BEGAN + 310}


def test_nor_is_a_jam_that_strikes_a_quiet_sky_at_once():
    sky = Sky(with_fix(0))
    sky.lose(1)
    sky.run(240)
    sky.lose(10)
    sky.run(10)
    assert {notice.event.spoofed_from for notice in sky.notices} == {BEGAN + 250}
