import msgspec

from skywatch.core.coverage.grades import USUAL_S
from skywatch.live.delivery.gaps import Gaps
from skywatch.live.delivery.region_cells import RegionCells
from tests.core.coverage.country import EVERYONE, LAT, LON, NOBODY, Country, beyond
from tests.live.delivery.outcomes import OPERATORS, WEST, operator


class Watch:
    def __init__(self, operators=OPERATORS, country=None):
        self.country, self.gaps, self.operators = country or Country(), Gaps(), operators
        assert not self.after(EVERYONE)

    def after(self, sending, **more):
        news = self.gaps.news(self.country.after(sending, **more), self.operators, RegionCells())
        return [
            self.gaps.notify(name, gap, 0).for_operator(name) | {"to": name} for name, gap in news
        ]


def test_a_gap_is_told_once_to_its_own_operator_and_again_as_it_grows_shrinks_and_ends():
    watch = Watch()
    assert not watch.after(beyond(40, *WEST))
    (opened,) = watch.after(beyond(200, *WEST))
    assert (opened["to"], opened["state"], opened["below_ft"]) == ("west", "opened", 10_000)
    assert abs(opened["lat"] - WEST[0]) + abs(opened["lon"] - WEST[1]) < 0.5
    assert not watch.after(beyond(205, *WEST))
    (grown,) = watch.after(beyond(330, *WEST), now=1100.0)
    (shrunk,) = watch.after(beyond(200, *WEST), now=1200.0)
    assert (grown["gap"], grown["renewed"], shrunk["renewed"]) == (opened["gap"], 1100, 1100)
    assert shrunk["area_km2"] == opened["area_km2"]
    (ended,) = watch.after(EVERYONE)
    assert (ended["seq"], ended["ending"], watch.gaps.of("west")) == (4, "restored", {})


def test_a_calibrator_that_has_forgotten_what_was_lost_does_not_restore_it():
    watch = Watch()
    assert watch.after(beyond(200, *WEST))
    watch.country = Country()
    assert not watch.after(beyond(200, *WEST))
    (ended,) = watch.after(beyond(200, *WEST), now=1001 + USUAL_S)
    assert ended["ending"] == "lapsed"


def test_a_wide_gap_is_not_called_restored_while_a_corner_of_it_is_blind():
    watch = Watch(OPERATORS[:1])
    (opened,) = watch.after(NOBODY)
    (rest,) = watch.after(beyond(200, *WEST))
    assert (rest["gap"], rest["state"]) == (opened["gap"], "updated")


def test_a_region_smaller_than_a_cell_is_told_too():
    (opened,) = Watch([operator("tower", 5, 50, 5.03, 50.03)]).after(NOBODY)
    assert opened["below_ft"] is None


def test_a_gap_across_the_antimeridian_is_one():
    pacific = Country(LAT, (LON + 350) % 360 - 180)
    (opened,) = Watch([operator("all", -180, -90, 180, 90)], pacific).after(beyond(250, 50, 10))
    assert abs(opened["lon"]) > 179
    assert opened["radius_km"] < 250


def test_a_gap_that_moves_is_told_again_where_it_now_is():
    watch = Watch()
    (opened,) = watch.after(beyond(230, 50, 4))
    (moved,) = watch.after(beyond(230, 50, 6), now=1100.0)
    assert (moved["gap"], moved["renewed"]) == (opened["gap"], 1100) and moved["lon"] > 5.5
    assert not watch.after(beyond(230, 50, 6))


def test_a_gap_that_has_left_the_region_is_not_called_restored():
    watch = Watch()
    assert watch.after(beyond(200, *WEST))
    watch.operators = [operator("west", 0, 44, 10, 46)]
    (ended,) = watch.after(beyond(200, *WEST))
    assert ended["ending"] == "lapsed"


def test_a_gap_that_is_restored_in_stages_ends_as_it_was_at_its_worst():
    watch = Watch(OPERATORS[:1])
    watch.after(beyond(200, *WEST))
    (worst,) = watch.after(NOBODY)
    for km in 330, 200:
        (last,) = watch.after(beyond(km, *WEST))
        watch.gaps = msgspec.msgpack.decode(msgspec.msgpack.encode(watch.gaps), type=Gaps)
    (ended,) = watch.after(EVERYONE)
    assert last["below_ft"] and last["area_km2"] < worst["area_km2"] / 4
    assert ended == worst | {"seq": 5, "state": "ended", "ending": "restored"}


def test_a_gap_lapses_once_its_operator_has_no_region():
    watch = Watch()
    assert watch.after(beyond(200, *WEST))
    watch.operators = [each for each in OPERATORS if each.id != "west"]
    (ended,) = watch.after(beyond(200, *WEST))
    assert (ended["to"], ended["ending"], watch.gaps.of("west")) == ("west", "lapsed", {})
