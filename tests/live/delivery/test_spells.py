import math

import pytest
from msgspec.structs import replace

from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.core.engine.outcome import Verdict
from skywatch.formats.spells import Spell, spell_table
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.reports.digests import own_rows
from skywatch.live.gateway.searches import SpellSearch
from skywatch.storage.log import Entry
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
from tests.live.delivery.stage import Script, facts

STATES = "opened", "closed"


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


def test_a_fix_that_degrades_and_is_then_lost_ends_there_and_recovers_with_the_fix():
    (script := Script()).listed("degraded", 7, 10, 30, regained=False)
    script.listed("no_fix", 7, 30, 150)
    during, _ = script.undisturbed(40)
    after, lost = script.undisturbed(160)
    assert [during.until, after.until] == pytest.approx([BEGAN + 30] * 2, abs=2)
    assert (during.ending, after.ending, lost.ending) == ("unheard", "recovered", "recovered")
    assert after.told()["recovered_lat"] is None


def test_a_spoof_that_is_found_long_after_it_ended_is_not_called_unheard():
    found = replace(change(1, "opened", WEST, issued=BEGAN + 60), spoofed_from=BEGAN + 0.0)
    found = replace(found, time=BEGAN + 25.0, spoofed_until=BEGAN + 25.0)
    (desk := Desk()).take(outcome(changes=[found], issued=BEGAN + 60))
    spoofed_for(desk, 15, Verdict.CLEAN)
    assert [(e.since, e.until, e.ending) for e in desk.spells] == [(BEGAN, BEGAN + 25, "recovered")]


@pytest.mark.parametrize("order", [(0, 100, 200), (200, 0, 100), (100, 200, 0)])
def test_episodes_that_are_over_may_come_in_any_order_beside_one_that_goes_on(order):
    (desk := Desk()).take(
        outcome(
            changes=[change(1, "opened", WEST, began=BEGAN + 300, issued=BEGAN + 300)],
            issued=BEGAN + 300,
        )
    )
    for since in order:
        times = {"spoofed_from": BEGAN + since, "spoofed_until": BEGAN + since + 15.0}
        told = (change(1, state, WEST, began=BEGAN + since, issued=BEGAN + 301) for state in STATES)
        desk.take(outcome(changes=[replace(each, **times) for each in told], issued=BEGAN + 301))
    told = sorted((each.since - BEGAN, each.until, each.ending) for each in desk.spells)
    ended = [(since, BEGAN + since + 15, "recovered") for since in (0, 100, 200)]
    assert told == [*ended, (299.5, None, None)]


def test_two_incidents_that_give_one_start_have_a_spell_each():
    told = [change(1, "opened", WEST, began=BEGAN + n) for n in range(2)]
    (desk := Desk()).take(outcome(changes=told))
    assert [each.incident for each in desk.spells] == [each.incident for each in told]


def test_a_spell_takes_its_callsign_from_its_verdicts():
    (desk := Desk()).take(outcome(changes=[change(1, "opened", WEST)]))
    (row := verdict(1, EAST, began=BEGAN, time=BEGAN + 1))["callsign"] = 0x041041C71C71
    desk.take(outcome([row], issued=BEGAN + 1))
    assert [each.callsign for each in desk.spells] == ["AAAA1111"]


def test_a_suspect_that_loses_its_fix_is_placed_no_better_than_the_crowd_placed_it():
    (desk := Desk()).take(outcome(changes=[change(0x100, "opened", WEST)]))
    (row := verdict(0x100, EAST, heard=WEST, began=BEGAN, time=BEGAN + 20))["true_radius_km"] = 60
    desk.take(outcome([row], issued=BEGAN + 20))
    listed(desk, 24, since=BEGAN + 20)
    struck = desk.spells[-1].struck
    assert (desk.spells[-1].effect, struck.lat, struck.lon) == ("no_fix", *WEST)
    assert struck.radius_km >= 60


def test_the_index_follows_spells_that_widen_and_join():
    since, tables = BEGAN // 3600 * 3600 + 3600, AlertTables(":memory:")
    own = {"operators": frozenset(["west"]), "area_event": "area-000001-1", "is_whole": True}
    early, late = (Spell("000001", "no_fix", since + s, since + s + 5, **own) for s in (10, 30))
    whole = replace(late, since=since - 20.0, ending="recovered")
    versions = [early, late], [replace(early, merged_into=late.key, ending="unheard"), whole]
    for number, spells in enumerate(versions, 1):
        step = Step(since + 40, Position(0, []), [], {}, None, spells=spells)
        tables.add([Entry(number=number, epoch=1, data=encode_step(step))])
    tables.audit()
    assert tables.spells("west", SpellSearch(until=since - 10))[0] == [whole]
    assert tables.spells("west", SpellSearch())[0] == tables.spells_since(0) == [whole]
    assert [each for _, each in tables.joined("west", whole.area_event, 0)] == [whole]
    assert tables.spells_of(whole.area_event) == [whole]
    assert own_rows(tables.digests(0, since + 100), "west")["lasted_s"].tolist() == [55]


def test_an_incident_whose_start_moves_back_widens_its_spell():
    (desk := Desk()).take(outcome(changes=[opened := change(1, "opened", WEST)]))
    earlier = replace(opened, state="updated", spoofed_from=BEGAN - 50.0, issued=BEGAN + 1.0)
    desk.take(outcome(changes=[earlier], issued=BEGAN + 1))
    assert [(each.since, each.named_at) for each in desk.spells] == [(BEGAN - 50, BEGAN - 0.5)]


def test_episodes_that_were_over_when_found_make_an_event_of_their_own_time():
    times = {"spoofed_from": BEGAN - 100.0, "spoofed_until": BEGAN - 75.0}
    told = [change(n, state, (50, 5 + n / 9), at=EAST) for n in range(1, 9) for state in STATES]
    (desk := Desk()).take(outcome(changes=[replace(each, **times) for each in told]))
    desk.take(outcome(issued=BEGAN + 2))
    (event,) = desk.described()
    assert {each.area_event for each in desk.spells} == {event.area_event}
    assert {name: getattr(event, name) for name in times} == times


def test_an_operator_who_is_sent_only_a_jammed_aircrafts_track_has_its_spell():
    listed(desk := Desk(), 10)
    desk.take(replace(outcome(issued=BEGAN + 11), tracks=point(0x100, EAST, time=BEGAN + 10.5)))
    assert [each.operators for each in desk.spells] == [{"west", "east"}]


def test_a_failover_does_not_widen_the_last_spell_of_an_aircrafts_second_incident():
    script, desk, suspect, clean = Script(), Desk(), Verdict.SUSPECT, Verdict.CLEAN
    script.spoof(1, 10, [(suspect, 5), (clean, 31)])
    script.spoof(1, 60, [(suspect, 6), (clean, 16), (suspect, 5), (clean, 60)])
    for second in range(1, 130):
        desk.take(script.at(second))
    before = facts(desk.spells)
    desk.fail_over()
    times = {"spoofed_from": BEGAN + 59.5, "spoofed_until": BEGAN + 85.5}
    closed = replace(change(1, "closed", WEST, began=BEGAN + 60, issued=BEGAN + 130), **times)
    desk.take(outcome(changes=[closed], issued=BEGAN + 130))
    assert len(before) == 3 and facts(desk.spells) == before


@pytest.mark.parametrize(
    ("reason", "radius_km"), [(Reason.JUMP_TIMING, 0.8), (Reason.GROWTH, 0.8 + 0.3 * 80)]
)
def test_a_spoof_that_crept_on_unseen_has_a_radius_that_holds_its_start(reason, radius_km):
    opened = replace(
        change(1, "opened", WEST, issued=BEGAN + 1, began=BEGAN, at=EAST),
        evidence=EVIDENCE[reason].finding,
        time=BEGAN,
        spoofed_from=BEGAN,
        spoofed_until=BEGAN,
        offset_km=0.8,
        true_radius_km=0.5,
    )
    later = replace(opened, state="updated", issued=BEGAN + 9, time=BEGAN + 8, offset_km=2.0)
    desk = Desk()
    desk.take(outcome([], [opened], issued=opened.issued))
    desk.fail_over()
    desk.take(outcome([], [replace(later, spoofed_until=later.time)], issued=later.issued))
    desk.take(outcome([], [], issued=BEGAN + 30))
    (spell,) = desk.spells
    assert spell.last_seen == later.time
    assert spell.told()["radius_km"] == pytest.approx(radius_km)
