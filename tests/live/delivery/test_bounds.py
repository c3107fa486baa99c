"""Work and memory follow the aircraft that are there, and not the past. Work is counted."""

import pickle

from skywatch.live.delivery.scene import Scene
from tests.live.delivery.airspace import Airspace, Disc


def pulse(sky, times):
    for _ in range(times):
        sky.discs = [Disc(0, 60)]
        sky.run(5)
        sky.discs = []
        sky.run(2.5)


def parked(count, across_km):
    sky = Airspace(count, across_km)
    sky.km_s[:] = 0
    return sky


def test_a_pulsing_jammer_costs_no_more_as_it_goes_on():
    sky, sizes = parked(100, 300), []
    for times in 8, 40:
        pulse(sky, times)
        sizes.append((len(sky.dispatching.watching.spells.followed), len(sky.state.spells)))
    assert all(late <= 1.3 * early for early, late in zip(*sizes, strict=True))
    (event,) = sky.going_on()
    assert [each.area_event for each in sky.spells] == [event.area_event] * 48 * event.no_fix_count


def test_a_quiet_sky_takes_no_more_memory_as_it_goes_on():
    sky, sizes = parked(200, 300), []
    for seconds in 30, 300:
        sky.run(seconds)
        sizes.append(len(pickle.dumps(sky.dispatching)))
    assert sizes[1] <= 1.1 * sizes[0]


def test_each_event_costs_the_same_however_many_there_are(monkeypatch):
    members, calls, counts = Scene.members, [], []
    monkeypatch.setattr(Scene, "members", lambda *given: calls.append(0) or members(*given))
    for events in 2, 8:
        sky = parked(40 * events, 100)
        middles = [n % 4 - n // 4 * 1j for n in range(events)] * 40
        sky.at += [1500 * each for each in middles]
        sky.run(10)
        sky.discs = [Disc(1500 * each, 50) for each in middles[:events]]
        sky.run(30)
        assert len(sky.going_on()) == events
        calls.clear()
        sky.run(10)
        counts.append(len(calls))
    assert counts[1] <= 4 * counts[0]
