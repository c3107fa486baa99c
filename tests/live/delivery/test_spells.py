import math

import pytest
from msgspec.structs import replace

from skywatch.core.engine.outcome import Verdict
from skywatch.formats.spells import spell_table
from skywatch.live.delivery.spells import Spells
from tests.live.delivery.airspace import Airspace, Disc, degrees
from tests.live.delivery.desk import Desk
from tests.live.delivery.outcomes import (
    BEGAN,
    EAST,
    WEST,
    change,
    outcome,
    point,
    verdict,
    without_fix,
)


def listed(desk, after_s, since=BEGAN, **fields):
    rows = without_fix(1, since, BEGAN + after_s, **fields)
    desk.take(replace(outcome(issued=BEGAN + after_s), no_fix=rows))


def spoofed_for(desk, seconds, word=Verdict.SUSPECT):
    for now in range(int(desk.now) + 1, int(desk.now) + seconds + 1):
        row = verdict(1, EAST if word == Verdict.SUSPECT else WEST, began=BEGAN, time=now)
        row["verdict"] = word
        desk.take(replace(outcome([row], issued=now), tracks=point(1, WEST, time=now, began=BEGAN)))


@pytest.mark.parametrize("effect", ["no_fix", "spoofed", "degraded"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_spell_says_where_it_was_struck_and_where_it_recovered(effect, fails_over):
    sky = Airspace(1, 1)
    sky.at[0], sky.km_s[0] = -15, 0.2
    sky.discs.append(Disc(0, 10, effect))
    sky.run(80)
    assert [(each.effect, each.until, each.ending) for each in sky.spells] == [(effect, None, None)]
    if fails_over:
        sky.fail_over()
    sky.run(70)
    (row,) = spell_table(each for step in sky.steps for each in step.spells).to_pylist()
    assert (row["ending"], row["until"] - row["since"]) == ("recovered", pytest.approx(100, abs=4))
    ends = row["lon"], row["recovered_lon"]
    assert ends == pytest.approx([degrees(-10)[1], degrees(10)[1]], abs=0.02)
    assert sky.spells[0].operators == {"west"} and row["radius_km"] < 4


def test_a_spell_is_saved_seldom_and_ends_where_its_spoof_did():
    (desk := Desk()).take(outcome(changes=[change(1, "opened", WEST, at=EAST)]))
    spoofed_for(desk, 100)
    spoofed_for(desk, 30, Verdict.CLEAN)
    saved = [each for step in desk.steps for each in step.spells]
    assert len(saved) <= 5 and (saved[-1].until, saved[-1].ending) == (BEGAN + 100, "recovered")
    assert abs(saved[-1].last.time - saved[-1].until) <= 2


@pytest.mark.parametrize(("clean_s", "spells"), [(5, 1), (15, 2)])
def test_a_pause_parts_the_spells_of_one_incident(clean_s, spells):
    (desk := Desk()).take(outcome(changes=[opened := change(1, "opened", WEST, at=EAST)]))
    for seconds, word in (10, Verdict.SUSPECT), (clean_s, Verdict.CLEAN), (10, Verdict.SUSPECT):
        spoofed_for(desk, seconds, word)
    told = [(each.incident, each.operators) for each in desk.spells]
    assert told == [(opened.incident, {"west", "east"})] * spells


def test_a_spell_that_goes_unheard_ends_when_it_was_last_heard_and_can_go_on():
    listed(desk := Desk(), 10)
    desk.take(outcome(issued=BEGAN + 200))
    assert [(each.until, each.ending) for each in desk.spells] == [(BEGAN + 10, "unheard")]
    listed(desk, 210)
    assert [(each.since, each.until) for each in desk.spells] == [(BEGAN, None)]


def test_a_spell_does_not_last_through_the_silence_before_its_next_position():
    listed(desk := Desk(), 10)
    listed(desk, 60, regained=True)
    assert (desk.spells[0].until, desk.spells[0].ending) == (BEGAN + 10, "unheard")


@pytest.mark.parametrize("silent_s", [30, 200])
def test_a_spoof_that_stops_while_its_aircraft_is_unheard_is_not_heard_to_recover(silent_s):
    (desk := Desk()).take(outcome(changes=[change(1, "opened", WEST, at=EAST)]))
    spoofed_for(desk, 10)
    desk.take(outcome(issued=desk.now + silent_s))
    spoofed_for(desk, 30, Verdict.CLEAN)
    desk.take(outcome(changes=[change(1, "closed", WEST, issued=desk.now)], issued=desk.now))
    (told,) = (each.told() for each in desk.spells)
    assert (told["until"], told["ending"], told["recovered_lat"]) == (BEGAN + 10, "unheard", None)


def test_an_aircraft_that_gives_no_altitude_has_the_level_at_which_it_was_struck():
    listed(desk := Desk(), 4, altitude_m=math.nan, fix_altitude_m=9144)
    assert (desk.spells[0].told()["altitude_ft"], desk.spells[0].levels_ft[0]) == (30_000, 30_000)


def test_one_feeders_word_makes_no_spell():
    listed(desk := Desk(), 4, corroborated=False)
    assert not desk.spells


@pytest.mark.parametrize(("heard_until", "ending"), [(40, "recovered"), (20, "unheard")])
@pytest.mark.parametrize("recalled_at", [45, 60])
def test_a_handover_is_not_taken_for_a_silence(heard_until, ending, recalled_at):
    (desk := Desk()).take(outcome(changes=[change(1, "opened", WEST, at=EAST)]))
    saved = [each for step in desk.steps for each in step.spells][-1:]
    successor, earlier = Spells(saved), Spells(saved)

    def hear(spells, seconds, word):
        for now in seconds:
            row = verdict(1, WEST, began=BEGAN, time=BEGAN + now)
            row["verdict"] = word
            spells.take(outcome([row], issued=BEGAN + now), None)

    hear(earlier, range(1, heard_until), Verdict.SUSPECT)
    hear(successor, range(40, recalled_at), Verdict.CLEAN)
    successor.recall(earlier)
    hear(successor, range(recalled_at, 60), Verdict.CLEAN)
    (each,) = successor.followed.values()
    assert (each.spell.ending, each.spell.until) == (ending, BEGAN + heard_until - 1)
