"""Area events as they are saved, and the notices that tell of them.

They are part of the dispatcher's state, and follow from its news and its notices alone. An operator
who is sent an event's aircraft gets one notice that it opened and one that it ended.
"""

from collections.abc import Iterable
from typing import Final

import msgspec
from msgspec.structs import replace

from skywatch.core.engine.judging.incidents import UNHEARD_S
from skywatch.formats.alerts import AreaEvent, EventNews, Notice, next_seqs

REMEMBER_ENDED_S: Final = 2400.0
"""Outlasts the incidents of an area event whose aircraft went unheard."""
SETTLE_S: Final = 5.0
"""An event's first notice comes no sooner after its start, so that it tells of most of it."""
QUIET_S: Final = 90.0
"""A source that is not seen for less than this is taken to pulse, and keeps its event."""
JAM_UNHEARD_S: Final = 35.0
"""After its last sign. A spoof has QUIET_S, since an alert may be the only sign, once a minute."""
CALM_S: Final = 30.0
"""As receivers return, aircraft with a fix are counted before the rest are listed."""


class Event(msgspec.Struct):
    news: EventNews  # the latest, without what it gained or lost
    aircraft: dict[str, set[str]] = {}  # by effect; forgotten when it ends
    told: list[str] | None = None  # who were sent a notice; None before the first
    opened: float | None = None
    ended: AreaEvent | None = None

    @property
    def summary(self) -> AreaEvent:
        return self.ended or self.news.summary

    @property
    def renewed(self) -> float | None:
        """A mark from before this has lapsed."""
        return self.summary.renewed

    def is_due(self, now: float) -> bool:
        """Whether it is old enough to be announced."""
        return now >= self.summary.spoofed_from + SETTLE_S

    def is_over(self, judged: float, is_cleared: bool) -> bool:
        """Messages sent up to `judged` are in. One that `is_cleared` has had its wait."""
        until, calm = self.summary.spoofed_until, self.news.calm
        if not calm:
            return until < judged - UNHEARD_S
        return judged >= (until if is_cleared else max(until + QUIET_S, calm + CALM_S))


class AreaEvents(msgspec.Struct):
    events: dict[str, Event] = {}  # oldest first
    seqs: dict[str, int] = {}  # each operator's last notice
    floor: int = 0  # see `next_seqs`

    def describe(self, name: str, now: float) -> AreaEvent:
        """Returns an event as it ended, or as it stands."""
        event = self.events[name]
        if event.ended:
            return event.ended
        summary, is_jamming = event.summary, event.summary.kind == "jamming"
        is_silent = now - summary.spoofed_until >= (JAM_UNHEARD_S if is_jamming else QUIET_S)
        unheard = is_silent and not (event.news.calm or summary.merged_into)
        return replace(summary, issued=now, opened=event.opened, unheard=unheard)

    def going_on(self, name: str | None) -> Event | None:
        event = self.events.get(name) if name else None
        return event if event and not event.ended else None

    def take(self, news: EventNews) -> None:
        """Take in news that this dispatcher or an earlier one made."""
        kept = replace(news, gained={}, lost={})
        event = self.events.setdefault(news.summary.area_event, Event(kept))
        event.news = kept
        for effect, aircraft in news.gained.items():
            event.aircraft.setdefault(effect, set()).update(aircraft)
        for effect, aircraft in news.lost.items():
            event.aircraft.get(effect, set()).difference_update(aircraft)

    def note(self, notice: Notice) -> None:
        """Take in a notice that this dispatcher or an earlier one made."""
        self.seqs |= notice.seqs
        summary, event = notice.event, self.events[notice.event.area_event]
        if summary.state == "opened":
            event.told = [*(event.told or []), *notice.seqs]
            event.opened = event.opened or summary.issued
            return
        event.ended, event.aircraft = summary, {}
        self.events = {
            name: each
            for name, each in self.events.items()
            if not each.ended or each.ended.issued > summary.issued - REMEMBER_ENDED_S
        }

    def announce(self, name: str, now: float) -> list[Notice]:
        """Returns the notice that it has opened, if any operator is owed that."""
        event = self.events[name]
        owed = event.news.operators.difference(event.told or ())
        if event.told is not None and not owed:
            return []
        opened = replace(self.describe(name, now), opened=event.opened or now)
        return [self._notify(opened, owed, repeat=event.told is not None)]

    def end(self, name: str, now: float) -> list[Notice]:
        """Returns its last notices. One that merged before it was announced is told to nobody."""
        event = self.events[name]
        notices = [] if event.summary.merged_into else self.announce(name, now)
        ended = replace(self.describe(name, now), state="ended", opened=event.opened or now)
        if not ended.merged_into:
            is_heard = bool(event.news.calm)
            ended = replace(
                ended, unheard=not is_heard, ending="recovered" if is_heard else "unheard"
            )
        return [*notices, self._notify(ended, event.told or ())]

    def _notify(self, event: AreaEvent, operators: Iterable[str], repeat: bool = False) -> Notice:
        notice = Notice(event, next_seqs(self.seqs, operators, self.floor), repeat)
        self.note(notice)
        return notice
