from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.formats.alerts import alert_table
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.regions import Regions
from skywatch.offline.dispatching import BothLoops
from tests.live.delivery.outcomes import (
    BEGAN,
    EAST,
    NOWHERE,
    OPERATORS,
    WEST,
    change,
    outcome,
    verdict,
)

REGIONS = Regions(OPERATORS)


def step_of(*outcomes, dispatcher=None):
    dispatching = BothLoops(dispatcher or Dispatcher())
    for each in outcomes:
        dispatching.take(each, REGIONS.route(each))
    for now in outcomes[-1].issued + np.arange(10.0):
        dispatching.review(float(now), float(now))
    return dispatching.alerting.unsaved


def run(*outcomes, dispatcher=None):
    return step_of(*outcomes, dispatcher=dispatcher).deliveries


def told(deliveries, operator):
    return [(d.seqs[operator], d.alert.state) for d in deliveries if operator in d.seqs]


def events(deliveries):
    return {d.alert.aircraft: d.alert.area_event for d in deliveries if not d.repeat}


FLIGHT = [
    outcome([verdict(1, WEST, began=BEGAN)], [change(1, "opened", WEST)]),
    outcome([verdict(1, WEST, began=BEGAN)], [change(1, "updated", WEST, seq=2)]),
    outcome([verdict(1, WEST, began=BEGAN)], [change(1, "updated", WEST, seq=3)]),
    outcome([verdict(1, EAST, began=BEGAN)]),
    outcome([verdict(1, EAST, began=BEGAN)]),
    outcome([verdict(1, EAST)], [change(1, "closed", EAST, seq=6)]),
]


def test_an_operator_who_joins_later_gets_opened_first_and_once():
    deliveries = run(*FLIGHT)
    assert told(deliveries, "west") == [*enumerate(["opened", "updated", "updated", "closed"], 1)]
    assert told(deliveries, "east") == [*enumerate(["opened", "updated", "closed"], 1)]


def test_the_table_has_each_alert_once_with_all_who_were_sent_it():
    table = alert_table(run(*FLIGHT), operators=True).to_pydict()
    assert table["state"] == ["opened", "updated", "updated", "closed"]
    assert table["operators"] == [["east", "west"], ["west"], ["east", "west"], ["east", "west"]]
    assert "seq" not in table
    assert "operators" not in alert_table([]).column_names


def test_a_revision_that_names_a_closed_incident_brings_its_alerts():
    deliveries = run(
        FLIGHT[0],
        outcome(changes=[change(1, "closed", WEST)]),
        outcome([verdict(1, EAST, began=BEGAN)]),
    )
    assert told(deliveries, "east") == [(1, "opened"), (2, "closed")]


def test_the_operator_where_the_aircraft_really_is_gets_the_alert():
    deliveries = run(outcome(changes=[change(1, "opened", EAST, at=NOWHERE)]))
    assert [delivery.seqs for delivery in deliveries] == [{"east": 1}]


def test_an_alert_in_nobodys_airspace_is_still_made():
    assert [d.seqs for d in run(outcome(changes=[change(1, "opened", NOWHERE)]))] == [{}]


def test_an_event_needs_both_the_same_time_and_the_same_area():
    deliveries = run(
        outcome(changes=[change(1, "opened", WEST), change(2, "opened", EAST)]),
        outcome(changes=[change(1, "closed", WEST)]),
        outcome(changes=[change(3, "opened", WEST, at=EAST)]),
    )
    assert set(events(deliveries).values()) == {None}


def test_the_first_incident_is_updated_when_an_event_forms_across_the_antimeridian():
    deliveries = run(
        outcome(changes=[change(1, "opened", (0, 179.7), at=WEST)]),
        outcome(changes=[change(2, "opened", (0, -179.7), at=WEST)], issued=BEGAN + 1),
    )
    assert [
        (d.alert.aircraft[-1], d.alert.state, bool(d.alert.area_event)) for d in deliveries
    ] == [
        ("1", "opened", False),
        ("2", "opened", True),
        ("1", "updated", True),
    ]


def jamming(seed, centre, first=0):
    rng = np.random.default_rng(seed)
    places = centre + rng.uniform(-1, 1, (300, 2)) * (3.6, 5.6)  # 800 km across
    return [
        outcome(changes=[change(first + n, "opened", tuple(place.tolist()), at=NOWHERE)])
        for n, place in enumerate(places)
    ]


@pytest.mark.parametrize("seed", range(3))
def test_two_jamming_events_end_as_two_with_few_updates(seed):
    pairs = zip(jamming(seed, WEST), jamming(seed + 10, (50, 40), first=300), strict=True)
    deliveries = run(*(each for pair in pairs for each in pair))
    assert sorted(Counter(events(deliveries).values()).values()) == [300, 300]
    assert sum(delivery.alert.state == "updated" for delivery in deliveries) < 100


def test_a_checkpoint_and_the_deliveries_after_it_rebuild_the_dispatcher():
    outcomes = [*FLIGHT[:2], *jamming(0, WEST, first=10)[:40], *FLIGHT[2:]]
    original = Dispatcher()
    run(*outcomes[:20], dispatcher=original)
    rebuilt = unpack("test/1", pack("test/1", original), Dispatcher)
    step = step_of(*outcomes[20:], dispatcher=original)
    for delivery in step.deliveries:
        rebuilt.apply(delivery)
    rebuilt.save(step.spells)
    assert step.spells
    assert replace(rebuilt, areas=original.areas) == original  # events have news of their own
