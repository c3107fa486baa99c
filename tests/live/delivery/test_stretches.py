"""`Stretches` finds by its indexes what a look at every stretch would."""

import numpy as np
import pytest

from skywatch.core.engine.outcome import BELATED
from skywatch.core.engine.tracking.belated import ENOUGH
from skywatch.formats.routes import NOBODY
from skywatch.live.delivery.belated import Stretch, Stretches

RUNS = 10  # in a tick


def random_runs(random, sites, now):
    runs = np.zeros(RUNS, BELATED)
    for name, count in {"aircraft": 2, "site": sites, "connection": 2}.items():
        runs[name] = random.integers(count, size=RUNS)
    runs["weight"] = random.integers(ENOUGH + 10, size=RUNS).clip(max=ENOUGH)
    runs["since"] = (now / 3 + 2 * runs["site"]) % 200 + random.uniform(0, 3, RUNS)
    runs["until"] = runs["since"] + random.uniform(0, 3, RUNS)
    for name in "degraded", "regained", "seen_to_begin", "unopposed":
        runs[name] = random.random(RUNS) < 0.2
    return runs


def having(stretches, run, *names):
    return [each for each in stretches if all(each.run[name] == run[name] for name in names)]


def plainly_take(every, run, now):
    known = having(every, run, "aircraft", "degraded")
    own = [each for each in having(known, run, "site", "connection") if each.is_continued_by(run)]
    if own and (stretch := own[-1]):
        kept = {name: stretch.run[name] for name in ("since", "seen_to_begin")}
        stretch.run = run | kept | {"weight": run["weight"] + stretch.run["weight"]}
        stretch.grew = now
    else:
        every.append(stretch := Stretch(run, set(), now))
    others = [each for each in known if each.bears_out(stretch)]
    weights = {each.run["site"]: each.run["weight"] for each in (stretch, *others)}
    if stretch.counts and sum(weights.values()) >= ENOUGH:
        for other in others:
            stretch.is_witnessed = True
            if not other.is_witnessed:
                other.is_witnessed = True
                yield other
        if stretch.is_witnessed or run["unopposed"]:
            yield stretch


@pytest.mark.parametrize("sites", [2, 5, 40])
def test_it_yields_and_forgets_as_the_plain_rule_does(sites):
    random, stretches, every = np.random.default_rng(sites), Stretches(), []
    shown, expected = [], []
    for now in range(0, 900, 6):
        runs = random_runs(random, sites, now)
        shown += [(each.run, each.is_witnessed) for each in stretches.take(runs, NOBODY, now)]
        for values in runs.tolist():
            run = dict(zip(BELATED.names, values, strict=True))
            expected += [(each.run, each.is_witnessed) for each in plainly_take(every, run, now)]
        stretches.forget_old(now)
        every = [each for each in every if now < each.kept_until]
    assert shown == expected
    assert {is_witnessed for _, is_witnessed in shown} == {False, True}
    stretches.forget_old(2000)
    assert not stretches._heard
