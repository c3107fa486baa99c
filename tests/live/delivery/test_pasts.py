"""The same evidence gives the same spells, in any order and however often it comes.

SKYWATCH_SEEDS=0:5000 runs more seeds.
"""

import math
import os
import random

import pytest
from msgspec.structs import replace

from skywatch.formats.reports import Place
from skywatch.formats.spells import Respite, Sign, Spell, whole_spells
from skywatch.live.delivery import pasts
from skywatch.live.delivery.pasts import Past, merge, recalled, reread

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:60").split(":")))
EFFECTS, START = ("no_fix", "degraded", "spoofed"), 1000.0


def run(effect, since, until, **facts):
    return Spell("00000a", effect, START + since, START + until, **facts)


def respite(sign, since, until=None):
    return Respite(sign, START + since, START + (until or since))


def drawn(rng, effect):
    """Evidence that need not agree with itself. Coarse times make many ties."""
    grain, long_s, found = rng.choice([0.1, 1, 2]), rng.choice([40, 150, 600]), []

    def time(most):
        return round(grain * rng.randrange(round(most / grain)), 1)

    def place(at):
        return Place(START + at, rng.random(), rng.random(), rng.choice([0.3, 5, 40]), None)

    for _ in range(rng.randrange(1, 14)):
        since = time(long_s)
        until = since + (0 if effect == "spoofed" else time(12))
        each = run(effect, since, until, operators=frozenset(rng.sample("abc", 1)))
        each.callsign, each.callsign_at = rng.choice([None, "A", "B"]), until
        each.seen_to_begin, each.witnessed, each.is_provisional = rng.choices([False, True], k=3)
        each.struck, each.last = (rng.choice([None, place(at)]) for at in (since, until))
        each.dated = effect == "spoofed" or rng.random() < 0.85
        each.flew_at(rng.choice([None, 100, 200]))
        found.append(each)
    signs = [*Sign] if effect == "spoofed" else [Sign.SOUND, Sign.HEARD]
    for _ in range(rng.randrange(14)):
        sign, since = rng.choice(signs), time(long_s)
        until = since + time(35 if sign < Sign.SOUND else 3)
        found.append(Respite(sign, START + since, START + until, rng.choice([None, place(since)])))
    return found


def told(spells):
    return [replace(each, named_at=0.0) for each in spells]


def merged(evidence, losses=(), judged=START):
    past, versions = Past(), []
    for each in evidence:
        past, changed = merge(past, each, losses, judged)
        versions += changed
    return past, versions


@pytest.mark.parametrize("seed", SEEDS)
def test_neither_order_nor_repetition_changes_the_spells(seed):
    rng = random.Random(seed)
    for effect in EFFECTS:
        evidence, judged = drawn(rng, effect), START + rng.choice([0, 200, 5000])
        losses = () if effect == "no_fix" else merged(drawn(rng, "no_fix")[:4])[0].spells
        first, _ = merged(evidence, losses, judged)
        afresh = reread(first._replace(spells=()), 0, math.inf, losses, judged).past
        assert told(first.spells) == told(afresh.spells)
        for _ in range(4):
            again = evidence + rng.choices(evidence, k=rng.randrange(len(evidence)))
            past, versions = merged(rng.sample(again, len(again)), losses, judged)
            assert told(past.spells) == told(first.spells)
            saved = sorted(whole_spells(versions), key=lambda each: each.since)
            assert saved == [*past.spells], "a reader of the versions has other spells"
        spans = [time for each in first.spells for time in (each.since, each.last_seen)]
        assert spans == sorted(spans) and all(each.ending for each in first.spells[:-1])


@pytest.mark.parametrize("seed", SEEDS)
def test_a_successor_that_reads_it_all_again_has_the_same_spells(seed):
    rng = random.Random(seed)
    for effect in EFFECTS:
        evidence = [each for each in drawn(rng, effect) if getattr(each, "dated", True)]
        first, _ = merged(evidence)
        past = recalled(first.spells)
        for each in rng.sample(evidence, len(evidence)):
            past, _ = merge(past, each, (), START)
        facts = [[(e.key, e.since, e.ending) for e in each.spells] for each in (past, first)]
        assert facts[0] == facts[1]


def test_a_spell_keeps_its_key_as_it_widens_and_takes_in_another():
    late, early = run("no_fix", 50, 60), run("no_fix", 10, 20)
    past, versions = merged([late, run("no_fix", 45, 52), early, run("no_fix", 18, 47)])
    (spell,) = past.spells
    assert (spell.key, spell.since, spell.last_seen) == (early.key, START + 10, START + 60)
    assert {each.merged_into for each in versions if each.key == late.key} == {None, early.key}


def test_clean_verdicts_that_come_late_part_a_spoof():
    evidence = [run("spoofed", 0, 5), run("spoofed", 40, 45)]
    assert len(merged(evidence)[0].spells) == 1
    first, second = merged([*evidence, respite(Sign.CLEAN, 6, 39)])[0].spells
    assert (first.key, first.until, first.ending) == (evidence[0].key, START + 5, "recovered")
    assert (second.since, second.ending) == (START + 40, None)


@pytest.mark.parametrize("order", [1, -1])
def test_an_arrival_is_never_taken_for_a_sending(order):
    evidence = [run("no_fix", 10, 30), run("no_fix", 70, 71, dated=False)]
    (spell,) = merged(evidence[::order])[0].spells
    assert (spell.since, spell.last_seen, spell.dated) == (START + 10, START + 30, True)
    assert not merged(evidence[1:])[0].spells[0].dated


def test_poor_figures_from_an_aircraft_with_no_fix_are_no_spell_of_their_own():
    losses = merged([run("no_fix", 10, 60)])[0].spells
    assert not merged([run("degraded", 30, 62)], losses)[0].spells
    (spell,) = merged([run("degraded", 0, 62)], losses)[0].spells
    assert (spell.since, spell.last_seen) == (START, START + 10)


@pytest.mark.parametrize("effect", ["no_fix", "spoofed"])
def test_a_past_stays_small_however_long_its_aircraft_suffers(effect):
    evidence = [run(effect, 20 * n, 20 * n + 5) for n in range(600)]
    past, versions = merged(evidence)
    assert len(whole_spells(versions)) == (600 if effect == "no_fix" else 1)
    assert (
        len(past.runs) <= pasts.MOST_SPELLS and past.spells[-1].last_seen == evidence[-1].last_seen
    )
