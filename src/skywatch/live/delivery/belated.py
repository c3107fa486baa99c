"""Joins the runs of frames that the shards find in backlogs into stretches that show a spell."""

import heapq
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.tracking.belated import ENOUGH
from skywatch.core.engine.tracking.no_fix import STANDS_S
from skywatch.core.intake.fixes import UNPLACED_S
from skywatch.formats.routes import Recipients

_KEPT_S: Final = 600.0  # after it last grew, for another feed's backlog to bear it out


@dataclass(slots=True)
class Stretch:
    """What one connection heard of one effect. Its fields are those of a `Belated` row."""

    run: dict[str, Any]
    operators: set[str]
    grew: float
    is_witnessed: bool = False

    @property
    def counts(self) -> bool:
        """A receiver at the edge of its range may hear a few hints, and no position between."""
        return bool(3 * self.run["weight"] >= ENOUGH)

    @property
    def kept_until(self) -> float:
        return self.grew + (_KEPT_S if self.counts else STANDS_S)

    def is_continued_by(self, run: dict[str, Any]) -> bool:
        own = self.run
        if own["site"] != run["site"] or own["connection"] != run["connection"]:
            return False
        gap_s = STANDS_S if own["weight"] >= ENOUGH or run["degraded"] else UNPLACED_S
        is_unbroken = not (own["regained"] or run["seen_to_begin"])
        return is_unbroken and 0 <= run["since"] - own["until"] <= gap_s

    def bears_out(self, other: "Stretch") -> bool:
        own, theirs = self.run, other.run
        if own["until"] + 1 < theirs["since"]:  # as most are
            return False
        overlaps = max(own["since"], theirs["since"]) <= min(own["until"], theirs["until"]) + 1
        return overlaps and self.counts and own["site"] != theirs["site"]


class Stretches:
    def __init__(self) -> None:
        self._known: dict[tuple[int, bool], list[Stretch]] = {}
        self._looks: list[tuple[float, tuple[int, bool]]] = []  # a heap: when one may be forgotten

    def take(self, runs: Array, sent: Recipients, now: float) -> Iterator[Stretch]:
        """Yields each stretch that these add to, if it shows a spell.

        One feeder's word is enough only for a time when nobody else heard the aircraft.
        """
        operators: list[set[str]] = [set() for _ in runs]
        for operator, row in sent.pairs(np.ones(len(runs), bool)):
            operators[row].add(operator)
        for values, audience in zip(runs.tolist(), operators, strict=True):
            run = dict(zip(runs.dtype.names or (), values, strict=True))
            known = self._known.setdefault(key := (run["aircraft"], run["degraded"]), [])
            if stretch := next((each for each in known[::-1] if each.is_continued_by(run)), None):
                kept = {name: stretch.run[name] for name in ("since", "seen_to_begin")}
                stretch.run = run | kept | {"weight": run["weight"] + stretch.run["weight"]}
                stretch.operators, stretch.grew = stretch.operators | audience, now
            else:
                known.append(stretch := Stretch(run, audience, now))
            heapq.heappush(self._looks, (stretch.kept_until, key))
            if not stretch.counts:
                continue
            others = [each for each in known if each.bears_out(stretch)]
            weights = {each.run["site"]: each.run["weight"] for each in (stretch, *others)}
            if sum(weights.values()) < ENOUGH:
                continue
            for other in others:
                stretch.is_witnessed = True
                if not other.is_witnessed:
                    other.is_witnessed = True
                    yield other
            if stretch.is_witnessed or run["unopposed"]:
                yield stretch

    def forget_old(self, now: float) -> None:
        due = set()
        while self._looks and self._looks[0][0] <= now:
            due.add(heapq.heappop(self._looks)[1])
        for key in due:
            if kept := [each for each in self._known.pop(key, ()) if now < each.kept_until]:
                self._known[key] = kept
