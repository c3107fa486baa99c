"""Where a source is put, and who is warned of it, in skies that move."""

import numpy as np
import pytest

from skywatch.base import edition
from skywatch.formats.warnings import AHEAD_S
from skywatch.live.delivery.forecasts import addressed
from skywatch.live.delivery.stories import length, points
from tests.live.delivery.airspace import STEP_S, Airspace, Disc, degrees
from tests.live.delivery.desk import REGIONS


class Watched(Airspace):
    """Its sources are fitted, and its forecasts made, after each step."""

    def take(self, outcome):
        self.dispatching.watching.look_ahead()
        findings = self.dispatching.watching.findings()
        self.dispatching.alerting.learn(findings)
        self.dispatching.alerting.warn(addressed(findings.warnings, REGIONS))
        return super().take(outcome)

    @property
    def warnings(self):
        return [each for step in self.steps for each in step.warnings]


@pytest.fixture(scope="module")
def sky():
    """A jammer astride the border of two regions, whose dispatcher is replaced half-way."""
    sky = Watched(500, 1100)
    sky.discs.append(Disc(300, 150))
    sky.began = sky.now
    sky.run(150)
    sky.fail_over()
    sky.run(250)
    return sky


def test_a_source_is_inside_a_small_region(sky):
    (event,) = sky.described()
    apart = points([degrees(300), (event.source_lat, event.source_lon)])
    out_km = length(apart[:1] - apart[1:])[0]
    assert out_km < 25 and event.source_all_round_radius_km < 100
    assert event.source_all_round_radius_km <= event.source_radius_km < 200  # a beam from its edge


def test_aircraft_that_fly_in_are_warned_of_and_few_others(sky):
    warned = {each.warning.aircraft: each.warning for each in sky.warnings[::-1]}
    struck = {each.aircraft: each.since for each in sky.spells}
    later = [name for name, since in struck.items() if since > sky.began + 100]
    ahead = [name in warned and warned[name].issued < struck[name] - 60 for name in later]
    assert len(later) > 8 and np.mean(ahead) > 0.9
    due = [each for each in warned.values() if each.issued < sky.now - AHEAD_S]
    late_s = [struck[each.aircraft] - each.expected for each in due if each.aircraft in struck]
    assert len(late_s) > 0.5 * len(due) > 4 and np.median(np.abs(late_s)) < 60


def test_an_aircraft_has_one_warning_at_a_time_which_goes_to_its_own_operators(sky):
    last = {}
    for notice in sky.warnings:
        warning = notice.warning
        assert warning.issued >= last.get(warning.aircraft, 0) + AHEAD_S
        last[warning.aircraft] = warning.issued
        sides = {"west" if lon < 10 else "east" for lon in (warning.lon, warning.expected_lon)}
        assert {*notice.seqs} == sides
    for operator in "west", "east":
        seqs = [each.seqs[operator] for each in sky.warnings if operator in each.seqs]
        assert seqs and seqs == [*range(1, len(seqs) + 1)]


def test_nobody_is_warned_of_a_source_that_has_stopped():
    sky = Watched(300, 700)
    sky.discs.append(Disc(0, 150))
    sky.run(30)
    sky.discs.clear()
    sky.run(4 * STEP_S)
    count = len(sky.warnings)
    sky.run(120)
    assert 0 < count == len(sky.warnings)


def test_no_warning_is_numbered_while_the_last_release_may_take_over(monkeypatch):
    monkeypatch.setattr(edition, "in_force", 2)
    sky = Watched(300, 700)
    sky.discs.append(Disc(0, 150))
    sky.run(30)
    assert sky.described()[0].source_lat and not sky.warnings
