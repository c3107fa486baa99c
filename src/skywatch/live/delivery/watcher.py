"""The watcher's process: `python -m skywatch.live.delivery.watcher`, a child of a dispatcher.

It answers each request on its standard input with one report, and has no other link to anything.
So it can be killed at any time, and whatever it does to its processor holds up no alert.
"""

import contextlib
import gc
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Final

import msgspec
import scipy.spatial
import scipy.special  # noqa: F401 (or the first event would wait for these to load)
import structlog

from skywatch.base import edition
from skywatch.base.children import LENGTH, name_process
from skywatch.base.log_format import configure_logging
from skywatch.base.packing import pack, unpack
from skywatch.formats.reports import Passes
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.excerpts import Part
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.passes import PassCounter
from skywatch.live.delivery.watching import Findings, Submit, Watching

FORMAT: Final = "watcher/1"
SLOW_FIT_S: Final = 10.0
"""A fit or a forecast that has taken longer than this is late."""
_CATCHING_UP_S: Final = 3.0
"""Between looks at old ticks. A short attack may lie wholly within one turn's."""


class Start(msgspec.Struct):
    """The first request."""

    state: Dispatcher
    judged: float
    looked: float
    counted: float  # the map's counts may include the ticks that were issued until then


class Turn(msgspec.Struct):
    parts: list[Part]
    now: float
    judged: float
    edition: int


class Report(msgspec.Struct):
    findings: Findings
    passes: list[Passes]
    failures: list[Job]  # the jobs that have failed in this turn
    owed: set[Job]  # and those whose work is not done
    ahead_s: float  # for which a fit or a forecast has been going on


class Watcher:
    """An error in reading spells is raised, so that a successor reads them again.

    Events and the rest are made from the spells as they stand, so the next turn tries those anew.
    """

    def __init__(self, start: bytes, submit: Submit) -> None:
        first, self._submit = unpack(FORMAT, start, Start), submit
        self._watching = Watching(first.state, first.judged, first.looked)
        self._passes = PassCounter(first.counted, first.state.spells.values())
        self._failures, self._owed = list[Job](), {Job.EVENTS}
        self._logged, self._looked = set[Job](), 0.0

    def answer(self, request: bytes) -> bytes:
        turn, watching, ahead_s = unpack(FORMAT, request, Turn), self._watching, 0.0
        edition.in_force = turn.edition
        for part in sorted(turn.parts, key=lambda each: each.outcome.issued):
            if self._looked + _CATCHING_UP_S < (issued := part.outcome.issued) < turn.now - 1:
                self._look(issued, min(issued, turn.judged))
            watching.take(part.outcome, part.routes)
            with self._doing(Job.MAP, settles=False):
                self._passes.take(part.outcome)
        with self._doing(Job.EVENTS, settles=False):
            watching.group()
        if turn.now:
            self._look(turn.now, turn.judged)
        with self._doing(Job.WARNINGS, settles=False):
            ahead_s = max(watching.now - watching.look_ahead(self._submit), 0.0)
        if not (watching.watch.outlooks.unfitted or watching.watch.outlooks.forecasts):
            self._owed.discard(Job.WARNINGS)
        owed = self._owed | ({Job.WARNINGS} if ahead_s > SLOW_FIT_S else set())
        report = Report(watching.findings(), self._passes.finished(), self._failures, owed, ahead_s)
        self._failures, self._logged = [], self._logged & owed
        return pack(FORMAT, report)

    def _look(self, now: float, judged: float) -> None:
        self._looked = now
        if self._watching.reach(now, judged):
            with self._doing(Job.EVENTS):
                self._watching.look()
            with self._doing(Job.MAP):
                self._passes.take_affected(self._watching.spells.places(judged), judged)

    @contextlib.contextmanager
    def _doing(self, job: Job, *, settles: bool = True) -> Iterator[None]:
        try:
            yield
        except Exception:
            if job not in self._logged:  # it may fail in every turn
                structlog.get_logger().exception("a side job failed", job=job.value)
            self._logged.add(job)
            self._failures.append(job)
            self._owed.add(job)
        else:
            if settles and job not in self._failures:
                self._owed.discard(job)


def main() -> None:
    name_process("watcher")
    reports = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # so that nothing else that is printed passes for a report
    configure_logging(node="watcher")
    gc.freeze()
    gc.set_threshold(20_000)
    watcher, threads = None, ThreadPoolExecutor(2, "outlooks")
    while head := sys.stdin.buffer.read(LENGTH.size):
        request, report = sys.stdin.buffer.read(*LENGTH.unpack(head)), b""
        if watcher:
            report = watcher.answer(request)
        else:
            watcher = Watcher(request, threads.submit)
        reports.write(LENGTH.pack(len(report)) + report)
        reports.flush()


if __name__ == "__main__":
    try:
        main()
    except Exception:
        structlog.get_logger().exception("the watcher failed")
    os._exit(1)  # a fit that hangs would otherwise be waited for
