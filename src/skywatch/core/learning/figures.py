"""What the samples show of one receiver, for its volunteer. It is worked out when asked for."""

import bisect
from collections import Counter, deque
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.samples import DOUBTED, SUSPECT, Samples
from skywatch.core.intake.records import HEARSAY
from skywatch.core.model.model import Model

_KEPT_S: Final = 30.0
_KEPT_BYTES: Final = 48 << 20
_ONE_INCIDENT_S: Final = 1800.0  # a suspect that it hears again after longer counts again
_MOST_NAMED: Final = 10


class Figures(NamedTuple):
    aircraft: int
    range_km: float | None  # to the furthest of them that is believed
    clock_partners: int  # usable clocks that heard the messages that it timed
    incidents_helped: int  # suspect aircraft that it was a witness to
    counted_since: float | None


class Recollection:
    def __init__(self) -> None:
        self._samples: deque[Samples] = deque()
        self._bytes = 0
        self._since: float | None = None
        self._helped = Counter[int]()
        self._lately: dict[int, list[tuple[float, int]]] = {}  # time and aircraft, by receiver
        self._witnessed: dict[int, float] = {}  # when last, by receiver and aircraft
        self._swept = 0.0

    def observe(self, samples: Samples) -> None:
        messages, copies = samples
        if not len(messages):
            return
        now = float(messages["time"].max())
        self._since = self._since or now
        self._samples.append(samples)
        self._bytes += messages.nbytes + copies.nbytes
        while self._samples and (
            self._bytes > _KEPT_BYTES or self._samples[0].messages["time"].max() < now - _KEPT_S
        ):
            self._bytes -= sum(each.nbytes for each in self._samples.popleft())
        if (suspect := messages["standing"] & SUSPECT != 0).any():
            self._count_witnesses(samples, suspect, now)

    def of(self, row: int, model: Model, earlier: Sequence[int] = ()) -> Figures:
        """A receiver that has moved has `earlier` rows. Another thread may be observing."""
        aircraft, partners, farthest_m = set[int](), set[int](), 0.0
        site = model.sites.places[row]
        for messages, copies in self._samples.copy():
            if not len(own := np.flatnonzero(copies["receiver"] == row)):
                continue
            heard = messages[messages["first"].searchsorted(own, "right") - 1]
            aircraft.update(heard["aircraft"].tolist())
            timed = np.isfinite(copies["reading_s"][own]) & (copies["flags"][own] & HEARSAY == 0)
            for first, count in heard[["first", "count"]][timed].tolist():
                partners.update(copies["receiver"][first : first + count].tolist())
            sure = heard.compress((heard["hearers"] >= 2) & (heard["standing"] & DOUBTED == 0))
            ranges_m = np.linalg.norm([sure[axis] - site[axis] for axis in "xyz"], axis=0)
            farthest_m = max(farthest_m, float(ranges_m.max(initial=0.0)))
        clocks = int(np.count_nonzero(model.clocks["island"][[*partners - {row}]]))
        range_km = round(farthest_m / 1000, -1) if farthest_m else None  # too rough to place it by
        helped = sum(self._helped[each] for each in (row, *earlier))
        return Figures(len(aircraft), range_km, clocks, helped, self._since)

    def lately_helped(
        self, row: int, now: float, earlier: Sequence[int] = ()
    ) -> list[tuple[float, str]]:
        """Returns when it first witnessed each of its last few suspects, and their addresses.

        The newest are left out, or a spoofer with a receiver could watch what gives it away.
        """
        own = sorted(it for each in (row, *earlier) for it in self._lately.get(each, ()))
        old = [(time, f"{address:06x}") for time, address in own if time < now - _ONE_INCIDENT_S]
        return old[::-1][:_MOST_NAMED]

    def _count_witnesses(self, samples: Samples, suspect: Array, now: float) -> None:
        messages, copies = samples
        of = np.repeat(np.arange(len(messages)), messages["count"])
        chosen = suspect[of] & (copies["flags"] & HEARSAY == 0)
        receivers = copies["receiver"][chosen].astype(np.int64)
        pairs = set((receivers << 24 | messages["aircraft"][of[chosen]]).tolist())
        for receiver, aircraft in (
            divmod(it, 1 << 24) for it in pairs if it not in self._witnessed
        ):
            self._helped[receiver] += 1
            own = self._lately.get(receiver, [])
            old = bisect.bisect(own, (now - _ONE_INCIDENT_S,))
            if len(own) < old + _MOST_NAMED:  # so the newest never push out all that may be shown
                self._lately[receiver] = [*own[max(old - _MOST_NAMED, 0) :], (now, aircraft)]
        self._witnessed.update(dict.fromkeys(pairs, now))
        if now > self._swept + _ONE_INCIDENT_S / 10:
            oldest, self._swept = now - _ONE_INCIDENT_S, now
            self._witnessed = {pair: at for pair, at in self._witnessed.items() if at > oldest}
