"""Works out the pages that should stand at one address, and posts how its book differs.

Each event, gap and lone incident gets one page, and one end. An end goes only where its page went.
Messages are read up to the newest before anything is decided, so a backlog changes no page.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from typing import Final, Literal

from msgspec.structs import replace

from skywatch.cluster.registry import Webhook
from skywatch.formats.alerts import Alert, AreaEvent
from skywatch.live.delivery.paging.books import Books, Line
from skywatch.live.delivery.paging.pages import FOLDED, UNFOLLOWED, Page
from skywatch.live.delivery.paging.topics import (
    Subject,
    Topic,
    Topics,
    id_of,
    is_only_jamming,
    is_over,
    matters,
    subject_of,
)

LONE_AFTER_S = 10.0
"""An incident waits this long for its page. By then an event's first notice has come."""
LATE_EVENTS_S = 30.0
"""And up to this much longer while events are behind, which outlasts a hung watcher."""
REMIND_S = 60.0
"""Alertmanager forgets everything when it restarts, so it is told again this often."""
REPEAT_ENDS_S = 300.0
"""It may hold an end for its `group_interval` before it tells anyone. This is the default."""
_POSTS_A_TURN: Final = 10  # so that a new event need not wait behind many incidents
_URGENCY: Final = "area_event", "incident", "gap"


@dataclass
class Pager:
    operator: str
    hook: Webhook
    address: str  # the name of its book
    books: Books
    topics: Topics
    seqs: dict[Topic, int]  # of the topics that it is paged for, the last messages read
    now: Callable[[], float]
    word: Callable[[Subject], Page]  # slow, so it runs in a thread
    post: Callable[[list[Page]], Awaitable[None]]  # returns once they are accepted
    save_cursor: Callable[[Topic, int], Awaitable[None]]
    are_events_late: Callable[[], bool] = lambda: False
    _subjects: dict[str, Subject] = field(default_factory=dict)
    _read_at: dict[str, float] = field(default_factory=dict)  # each subject's first message
    _ended_events: dict[str, AreaEvent] = field(default_factory=dict)  # which may be long forgotten
    _is_new: bool = True
    _reminded_at: float = -math.inf

    async def turn(self) -> bool:
        """Returns whether it posted anything, in which case more may be due."""
        await self._read()
        is_reminding = self._is_alertmanager and self.now() >= self._reminded_at + REMIND_S
        await self.books.write(self.address, await self._changes(is_reminding))
        # One that is over is known only from its message, so that is read again until it is judged.
        if not any(map(is_over, self._subjects.values())):
            self._ended_events.clear()
            await asyncio.gather(*(self.save_cursor(*each) for each in self.seqs.items()))
        due = [line for line in self._book.values() if line.accepted != _owed(line)]
        if not self._is_alertmanager:
            due.sort(key=lambda line: _URGENCY.index(line.page.kind))
            for line in due[:_POSTS_A_TURN]:
                await self._tell([line])
        elif due or is_reminding:
            # Always the whole book. An end that was repeated by itself, after other news, would
            # be new to Alertmanager's group again, and notify again.
            await self._tell([*self._book.values()])
        if is_reminding:
            self._reminded_at = self.now()
        return bool(due)

    @property
    def _book(self) -> Mapping[str, Line]:
        return self.books.of(self.address)

    @property
    def _is_alertmanager(self) -> bool:
        return self.hook.format == "alertmanager"

    async def _read(self) -> None:
        while behind := [each for each, seq in self.seqs.items() if seq < each.last(self.operator)]:
            for message in await behind[0].after(self.operator, self.seqs[behind[0]]):
                self._take(subject_of(message), self.now())
                self.seqs[behind[0]] = message.seqs[self.operator]
        for topic in self.seqs if self._is_new else ():
            for subject in topic.going_on(self.operator):
                self._take(subject, min(subject.issued, self.now()))
        self._is_new = False

    def _take(self, subject: Subject, read_at: float) -> None:
        self._subjects[name := id_of(subject)] = subject
        self._read_at.setdefault(name, read_at)
        if isinstance(subject, AreaEvent) and is_over(subject):
            self._ended_events[name] = subject

    async def _changes(self, is_reminding: bool) -> dict[str, Line | None]:
        now, changes = self.now(), dict[str, Line | None]()
        wait_s = LONE_AFTER_S + LATE_EVENTS_S * self.are_events_late()
        for name, line in self._book.items():
            if not line.page.until and name not in self._subjects:
                changes[name] = _ended(line, now, UNFOLLOWED)
            elif line.accepted == "end" and now >= line.accepted_at + REPEAT_ENDS_S:
                changes[name] = None
        for name, subject in [*self._subjects.items()]:
            event = subject.area_event if isinstance(subject, Alert) else None
            known, jam = (changes.get(each) or self._book.get(each) for each in (name, event or ""))
            jam = jam if jam and jam.is_only_jamming else None
            if known and not known.page.until:
                if is_over(subject) or self._is_folded(known, subject) or is_reminding:
                    changes[name] = await self._brought_up_to_date(known, subject)
            elif isinstance(subject, Alert) and now < self._read_at[name] + wait_s:
                continue
            elif not (known and is_over(subject)) and self._needs_page(subject, jam):
                page, is_jam = await self._worded(subject, known), is_only_jamming(subject)
                changes[name] = Line(page, event, is_only_jamming=is_jam)
                if jam:
                    changes[jam.page.id] = replace(jam, is_only_jamming=False)
            if is_over(subject):
                del self._subjects[name], self._read_at[name]
        return {name: line for name, line in changes.items() if line != self._book.get(name)}

    async def _brought_up_to_date(self, line: Line, subject: Subject) -> Line:
        line = replace(line, page=await self._worded(subject, line))
        is_folded = not is_over(subject) and self._is_folded(line, subject)
        return _ended(line, self.now(), FOLDED) if is_folded else line

    async def _worded(self, subject: Subject, earlier: Line | None) -> Page:
        """Its start stays as it was first told, which is what lets an end replace it."""
        if isinstance(subject, AreaEvent) and not is_over(subject):
            newest = self.topics.event(self.operator, subject.area_event)
            subject = newest if newest and not is_over(newest) else subject
        page = await asyncio.to_thread(self.word, subject)
        return page._replace(since=earlier.page.since) if earlier else page

    def _needs_page(self, subject: Subject, jam: Line | None) -> bool:
        """The page of a `jam` told of no spoof, so the first in it is news."""
        if not isinstance(subject, Alert):
            return True
        return matters(subject, self.hook.filters) and bool(jam or not self._is_covered(subject))

    def _is_covered(self, alert: Alert) -> bool:
        """An event's page stands for its victims until it ends, but not for another attack's."""
        if not (self.hook.area_events and (name := alert.area_event)):
            return False
        event = self._ended_events.get(name) or self.topics.event(self.operator, name)
        if not event or self.topics.is_stray(alert):
            return False
        return not is_over(event) or alert.last_suspect <= event.issued

    def _is_folded(self, line: Line, subject: Subject) -> bool:
        """It was paged alone, and has since joined an event. To Slack an end would mislead."""
        if not (self._is_alertmanager and isinstance(subject, Alert)):
            return False
        return line.area_event is None and self._is_covered(subject)

    async def _tell(self, lines: list[Line]) -> None:
        if lines:
            await self.post([_as_owed(line) for line in lines])
        told = {line.page.id: self._told(line) for line in lines if line.accepted != _owed(line)}
        await self.books.write(self.address, told)

    def _told(self, line: Line) -> Line | None:
        if _owed(line) == "end" and not self._is_alertmanager:
            return None
        return replace(line, accepted=_owed(line), accepted_at=self.now())


def _owed(line: Line) -> Literal["page", "end"]:
    """One that was over before it could be paged is paged first."""
    return "end" if line.accepted and line.page.until else "page"


def _as_owed(line: Line) -> Page:
    return line.page if _owed(line) == "end" else line.page._replace(until=None, ending="")


def _ended(line: Line, now: float, ending: str) -> Line:
    return replace(line, page=line.page._replace(until=now, ending=ending))
