"""The messages that were sent, with what follows from their neighbours in time."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.testbed.simulator.flight import Forgery
from skywatch.testbed.simulator.saving import Truth

_RECENT_S = 5.0
_UNHEARD_S = 10.0  # after this long an aircraft is out of coverage


class Sent:
    """Columns of the truth, by flight and then by time."""

    def __init__(self, truth: Truth) -> None:
        table = truth.messages
        self._table, self._order = table, np.argsort(table["flight"].to_numpy(), kind="stable")
        self.time, self.flight, self.aircraft = self["time"], self["flight"], self["aircraft"]
        self.episode, self.error_km = self["episode"], self["error_m"] / 1000
        self.copies, forged = self["copies"].astype(int), self["forged"]
        self.heard = self.copies > 0
        self.reported = self.heard | (forged > 0)
        self.first = float(self.time.min(initial=np.inf))
        self._line = self.flight * 1e6 + (self.time - self.first)  # flights end to end
        self.covered = (self.copies >= 3) & (self._recent(self.copies, _RECENT_S) >= 40)
        self.lone = self._lone(self.copies + forged, self["witness"])
        self.shared = self._shared()
        onsets = np.full(self.flight.max(initial=0) + 1, np.inf)
        spoofed = self.episode >= 0
        np.minimum.at(onsets, self.flight[spoofed], self.time[spoofed])
        self.mishap, self.invented = self["mishap"], self["forgery"] == Forgery.INVENTED
        self.honest = (self.time < onsets[self.flight]) & ~self.invented

    def __getitem__(self, name: str) -> Array:
        return np.asarray(self._table[name].to_numpy()[self._order])

    def hours(self, chosen: Array) -> float:
        """The time for which the chosen messages' aircraft were in coverage."""
        gaps_s = np.diff(self._line[chosen & self.heard])
        return float(gaps_s[gaps_s < _UNHEARD_S].sum() / 3600)

    def _recent(self, counts: Array, span_s: float) -> Array:
        """For each message, the sum over its flight's messages in the span that it ends."""
        totals = np.append(0, np.cumsum(counts))
        return np.asarray(
            totals[1:] - totals[self._line.searchsorted(self._line - span_s, "right")]
        )

    def _lone(self, reports: Array, witness: Array) -> Array:
        """Whether one receiver alone has reported the aircraft lately."""
        rows = np.flatnonzero(self.reported)
        second = reports > 1
        second[rows[1:]] |= (np.diff(witness[rows]) != 0) & (np.diff(self._line[rows]) < _UNHEARD_S)
        return np.asarray(self._recent(second, _UNHEARD_S) == 0)

    def _shared(self) -> Array:
        """Whether another flight used the same address."""
        addresses = self.aircraft[np.diff(self.flight, prepend=-1) != 0]
        values, counts = np.unique(addresses, return_counts=True)
        return np.isin(self.aircraft, values[counts > 1])


class Judged:
    """Columns of the verdicts, each paired with the message that it judged.

    They are paired by the frame's bytes, which works for live runs too. Where several messages
    have the same bytes, the nearest in time is taken, and counts go by the whole `group`.
    """

    def __init__(self, verdicts: pa.Table, sent: Sent) -> None:
        rows = np.flatnonzero(sent.reported)
        keys = _keys(sent["head"][rows], sent["body"][rows])
        order = np.argsort(keys, kind="stable")
        rows, keys = rows[order], keys[order]
        new = np.append(True, keys[1:] != keys[:-1])[: len(keys)]
        self.group_of = np.full(len(sent.time), -1)
        self.group_of[rows] = np.cumsum(new) - 1
        self.group_sizes = np.bincount(self.group_of[rows])

        frames = _frame_bytes(verdicts["frame"])
        wanted = _keys(_integers(frames[:, :4]), _integers(frames[:, 4:11]))
        group = _positions(keys[new], wanted)
        self.unmatched = int((group < 0).sum())
        self.table = verdicts.filter(group >= 0) if self.unmatched else verdicts
        self.group = group[group >= 0]
        self.message = rows[np.flatnonzero(new)[self.group]]
        repeated = self.group_sizes[self.group] > 1
        line = self.group_of[rows] * 1e6 + (sent.time[rows] - sent.first)
        at = self.group[repeated] * 1e6 + (self["time"][repeated] - sent.first)
        self.message[repeated] = rows[_nearest(line, at)]
        self.certain = ~repeated
        self.late = self.table["seq"].is_null().to_numpy()
        self.seq = self.table["seq"].fill_null(0).to_numpy().astype(np.int64)

    def says(self, verdict: str) -> Array:
        return np.asarray(pc.equal(self.table["verdict"], verdict).to_numpy())

    def __getitem__(self, name: str) -> Array:
        return np.asarray(self.table[name].to_numpy())


def _keys(head: Array, body: Array) -> Array:
    return np.asarray(body ^ head.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15))


def _frame_bytes(column: pa.ChunkedArray) -> Array:
    digits = column.cast(pa.binary(28)).combine_chunks()
    text = digits.buffers()[1].to_pybytes()[28 * digits.offset :][: 28 * len(digits)]
    return np.frombuffer(bytes.fromhex(text.decode()), np.uint8).reshape(-1, 14)


def _integers(rows: Array) -> Array:
    padded = np.zeros((len(rows), 8), np.uint8)
    padded[:, 8 - rows.shape[1] :] = rows
    return padded.view(">u8").ravel().astype(np.uint64)


def _positions(ordered: Array, wanted: Array) -> Array:
    """Where each wanted value is, or -1. Searching in order is several times faster."""
    order = np.argsort(wanted)
    at = np.empty(len(wanted), int)
    at[order] = ordered.searchsorted(wanted[order])
    return np.where(np.append(ordered, np.uint64(0))[at] == wanted, at, -1)


def _nearest(ordered: Array, values: Array) -> Array:
    return np.asarray(((ordered[1:] + ordered[:-1]) / 2).searchsorted(values))
