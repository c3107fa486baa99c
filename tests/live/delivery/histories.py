"""Random histories of what one operator is told, and a pager that follows one through faults."""

import math
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

from msgspec.structs import replace

from skywatch.cluster.registry import Filters, Webhook
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.coverage import Gap, GapNotice
from skywatch.live.delivery.paging import pages
from skywatch.live.delivery.paging.books import Books
from skywatch.live.delivery.paging.pager import Pager
from skywatch.live.delivery.paging.topics import Topic, id_of, is_over
from tests.live.delivery.outcomes import WEST, change

LENGTH_S = 900
_NAMES = {"near": "here", "airspace": [], "aerodromes": []}
_MESSAGES = {Alert: Delivery, AreaEvent: Notice, Gap: GapNotice}


class Crash(Exception):
    pass


@dataclass
class Spoof:
    name: str
    opens: float
    closes: float
    last_false: float
    confirmed: float  # when
    far: float  # when it passes 5 km
    event: str | None
    joins: float
    is_stray: bool


class History:
    """Times are seconds from `start`, of which each lasts `second`. It stands in for `Topics`."""

    def __init__(self, operator, start, second=1.0):
        self.operator, self._start, self._second = operator, start, second
        self.spans, self.spoofs, self._coming = {}, {}, []
        self._latest, self._told = {}, {kind: [] for kind in _MESSAGES}
        self.alerts, self.events, self.gaps = map(self._topic, _MESSAGES)

    def fill(self, random):
        for n in range(random.randint(0, 3)):
            opens = random.uniform(0, 500)
            self.add_event(name := f"area-{n}", opens, ends := opens + random.uniform(30, 300))
            for _ in range(random.randint(3, 12)):
                self.add_spoof(random, random.uniform(opens - 5, ends - 20), name)
            for _ in range(random.randint(0, 2)):  # alone at first
                self.add_spoof(random, opens - random.uniform(20, 60), name)
        for _ in range(random.randint(0, 6)):
            self.add_spoof(random, random.uniform(0, 700), None)
        for n in range(random.randint(0, 2)):
            self.add_gap(
                f"gap-{n}", opens := random.uniform(0, 600), opens + random.uniform(5, 200)
            )
        return self

    def at(self, seconds):
        return self._start + seconds * self._second

    def run_to(self, seconds):
        self._coming.sort(key=lambda each: each.issued, reverse=True)
        while self._coming and self._coming[-1].issued <= self.at(seconds):
            subject = self._coming.pop()
            self._latest[id_of(subject)], told = subject, self._told[type(subject)]
            told.append(_MESSAGES[type(subject)](subject, {self.operator: len(told) + 1}))

    def event(self, operator, name):
        return self._latest.get(name)

    def is_stray(self, alert):
        return self.spoofs[alert.incident].is_stray

    def going_on(self):
        return {name for name, each in self._latest.items() if not is_over(each)}

    def needing_pages(self, hook, seconds):
        """By the manual, from the truth and not from the messages."""
        wanted = {"area": hook.area_events, "gap": hook.coverage}
        needed = {
            name
            for name, (opens, ends) in self.spans.items()
            if opens <= seconds < ends and wanted[name.partition("-")[0]]
        }
        for each in self.spoofs.values():
            waits = [each.opens, each.far if hook.filters.min_offset_km else -math.inf]
            waits.append(-math.inf if hook.filters.unconfirmed else each.confirmed)
            is_member = each.event and hook.area_events and not each.is_stray
            is_covered = is_member and max(each.joins, self.spans[each.event][0]) <= seconds
            if is_covered:
                seen = self._latest.get(each.name)
                is_covered = not seen or seen.last_suspect <= self.at(self.spans[each.event][1])
            if max(waits) <= seconds < each.closes and not is_covered:
                needed.add(each.name)
        return needed

    def _topic(self, kind):
        told = self._told[kind]

        async def after(_, seq):
            return told[seq : seq + 3]

        def going_on(_):
            return [
                each for each in self._latest.values() if type(each) is kind and not is_over(each)
            ]

        return Topic(kind.__name__, (), lambda _: len(told), after, None, going_on)

    def add_event(self, name, opens, ends, **fields):
        self.spans[name] = opens, ends
        place = {"struck_lat": 50.0, "struck_lon": 5.0, "struck_radius_km": 90.0}
        times = {"spoofed_from": self.at(opens - 5), "spoofed_until": self.at(opens)}
        event = partial(AreaEvent, area_event=name, incident_count=5, **place, **times, **fields)
        self._coming += (
            event(state="opened", issued=self.at(opens)),
            event(state="ended", issued=self.at(ends)),
        )

    def add_gap(self, name, opens, ends):
        self.spans[name] = opens, ends
        place = {"lat": 50.0, "lon": 5.0, "radius_km": 50.0, "area_km2": 900.0, "below_ft": None}
        gap = Gap(
            gap=name,
            state="opened",
            issued=self.at(opens),
            since=self.at(opens),
            probes={},
            **place,
        )
        self._coming += gap, replace(gap, state="ended", issued=self.at(ends), ending="restored")

    def add_spoof(self, random, opens, event, joins=None, closes=None):
        """Some close as they open, as when a backlog shows them. Some outlast their event."""
        first = Alert.of(change(len(self.spoofs) + 1, "opened", WEST), None)
        closes = closes or opens + random.choice([0.01, random.uniform(30, 190)])
        confirmed, far = (opens + random.choice([0, random.uniform(0, 100)]) for _ in "cf")
        if joins is None:
            joins = max(opens, self.spans[event][0] - 3) if event else math.inf
        last_false = max(opens, closes - 30)
        facts = opens, closes, last_false, confirmed, far, event, joins, random.random() < 0.1
        self.spoofs[first.incident] = Spoof(first.incident, *facts)
        times = {opens, confirmed, far, joins, opens + 60, opens + 120, closes}
        for time in sorted(each for each in times if each <= closes):
            alert = replace(
                first,
                state={opens: "opened", closes: "closed"}.get(time, "updated"),
                issued=self.at(time),
                spoofed_from=self.at(opens - 2),
                spoofed_until=self.at(min(time, last_false)),
                confidence="confirmed" if time >= confirmed else "unconfirmed",
                largest_offset_km=9.0 if time >= far else 1.0,
                area_event=event if time >= joins else None,
            )
            self._coming.append(alert)


def random_hook(random, form):
    filters = Filters(True, *(random.random() < 0.7 for _ in "uu"), random.choice([0, 0, 5]))
    events, coverage = (random.random() < 0.85 for _ in "ec")
    return Webhook("", "", area_events=events, coverage=coverage, format=form, filters=filters)


def word(subject):
    if isinstance(subject, Alert):
        return pages.of_incident(subject, None)
    return (pages.of_gap if isinstance(subject, Gap) else pages.of_event)(subject, _NAMES)


def pagers(history, hook, ledger, now, post):
    """Returns what starts a dispatcher's pager, for an address that is added now."""
    topics = [history.alerts] + [history.events] * hook.area_events + [history.gaps] * hook.coverage
    saved = SimpleNamespace(seqs={each: each.last(history.operator) for each in topics})

    async def save_cursor(topic, seq):
        saved.seqs[topic] = seq

    async def start():
        await (books := Books(ledger)).read()
        known = history.operator, hook, history.operator, books, history, dict(saved.seqs)
        return Pager(*known, now, word, post, save_cursor)

    return start
