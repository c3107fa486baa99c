"""Joins the runs of frames that the shards find in backlogs into stretches that show a spell."""

import heapq
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.tracking.belated import ENOUGH
from skywatch.core.engine.tracking.no_fix import AFTER_S, STANDS_S
from skywatch.core.intake.fixes import UNPLACED_S
from skywatch.formats.routes import Recipients

_KEPT_S: Final = 600.0  # after it last grew, for another feed's backlog to bear it out


@dataclass(slots=True, eq=False)
class Stretch:
    """What one connection heard of one effect. Its fields are those of a `Belated` row."""

    run: dict[str, Any]
    operators: set[str]
    grew: float
    is_witnessed: bool = False

    @property
    def counts(self) -> bool:
        """A receiver at the edge of its range may hear a few hints, and no position between.

        And a loss that is too short to be listed when it is heard at once is no spell here either.
        """
        is_short = self.run["dated"] and self.run["until"] < self.run["since"] + AFTER_S
        return 3 * self.run["weight"] >= ENOUGH and not is_short

    @property
    def kept_until(self) -> float:
        return self.grew + (_KEPT_S if self.counts else STANDS_S)

    def is_continued_by(self, run: dict[str, Any]) -> bool:
        """Given that its connection heard that run."""
        own = self.run
        gap_s = STANDS_S if own["weight"] >= ENOUGH or run["degraded"] else UNPLACED_S
        is_unbroken = not (own["regained"] or run["seen_to_begin"])
        return is_unbroken and 0 <= run["since"] - own["until"] <= gap_s

    def bears_out(self, other: "Stretch") -> bool:
        own, theirs = self.run, other.run
        if own["until"] + 1 < theirs["since"] or theirs["until"] + 1 < own["since"]:
            return False
        return self.counts and own["site"] != theirs["site"]


class _Heard:
    """The stretches of one aircraft under one effect, oldest first. A hub has thousands of them."""

    def __init__(self) -> None:
        self.every: dict[Stretch, None] = {}
        self.unwitnessed: dict[Stretch, None] = {}
        self.by_line: dict[tuple[int, int], list[Stretch]] = {}

    def add(self, stretch: Stretch) -> None:
        self.every[stretch] = self.unwitnessed[stretch] = None
        self.by_line.setdefault(_line_of(stretch.run), []).append(stretch)

    def remove(self, stretch: Stretch) -> None:
        del self.every[stretch]
        self.unwitnessed.pop(stretch, None)
        self.by_line[line := _line_of(stretch.run)].remove(stretch)
        if not self.by_line[line]:
            del self.by_line[line]

    def continued_by(self, run: dict[str, Any]) -> Stretch | None:
        own = reversed(self.by_line.get(_line_of(run), ()))
        return next((each for each in own if each.is_continued_by(run)), None)

    def support(self, stretch: Stretch) -> list[int]:
        """The weights of other sites that bear it out. Two are enough, and it looks no further."""
        weights: dict[int, int] = {}
        for each in reversed(self.every):
            if each.bears_out(stretch):
                weights.setdefault(each.run["site"], each.run["weight"])
                if len(weights) == 2:
                    break
        return [*weights.values()]

    def witness(self, stretch: Stretch) -> None:
        stretch.is_witnessed = True
        self.unwitnessed.pop(stretch, None)


class Stretches:
    def __init__(self) -> None:
        self._heard = defaultdict[tuple[int, bool], _Heard](_Heard)
        self._looks: list[tuple[float, int, Stretch]] = []  # a heap: when each may be forgotten

    def take(self, runs: Array, sent: Recipients, now: float) -> Iterator[Stretch]:
        """Yields each stretch that these add to, if it shows a spell.

        One feeder's word is enough only for a time when nobody else heard the aircraft.
        """
        operators: list[set[str]] = [set() for _ in runs]
        for operator, row in sent.pairs(np.ones(len(runs), bool)):
            operators[row].add(operator)
        fields = runs.dtype.names or ()
        for values, audience in zip(runs.tolist(), operators, strict=True):
            run = dict(zip(fields, values, strict=True))
            heard = self._heard[_effect_of(run)]
            if stretch := heard.continued_by(run):
                kept = {name: stretch.run[name] for name in ("since", "seen_to_begin")}
                stretch.run = run | kept | {"weight": run["weight"] + stretch.run["weight"]}
                stretch.operators, stretch.grew = stretch.operators | audience, now
            else:
                heard.add(stretch := Stretch(run, audience, now))
                self._keep(stretch)
            if not stretch.counts:
                continue
            if stretch.run["weight"] + sum(support := heard.support(stretch)) < ENOUGH:
                continue
            if support:
                heard.witness(stretch)
                for other in [each for each in heard.unwitnessed if each.bears_out(stretch)]:
                    heard.witness(other)
                    yield other
            if stretch.is_witnessed or run["unopposed"]:
                yield stretch

    def forget_old(self, now: float) -> None:
        while self._looks and self._looks[0][0] <= now:
            *_, stretch = heapq.heappop(self._looks)
            if now < stretch.kept_until:
                self._keep(stretch)
                continue
            self._heard[effect := _effect_of(stretch.run)].remove(stretch)
            if not self._heard[effect].every:
                del self._heard[effect]

    def _keep(self, stretch: Stretch) -> None:
        heapq.heappush(self._looks, (stretch.kept_until, id(stretch), stretch))


def _effect_of(run: dict[str, Any]) -> tuple[int, bool]:
    return run["aircraft"], run["degraded"]


def _line_of(run: dict[str, Any]) -> tuple[int, int]:
    return run["site"], run["connection"]
