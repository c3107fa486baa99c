"""Some of a network's receivers, which one teacher learns as if they were all."""

from typing import NamedTuple, Self

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.samples import Samples, Training
from skywatch.core.model.sites import Sites


class Region(NamedTuple):
    """Its members are those at home in it, and *guests* from just beyond its borders.

    It numbers them from 0, in the network's order. So receivers that join change no number.
    """

    rows: Array  # each member's, in the network
    numbers: Array  # each receiver's among the members, or -1. The last is for any newer receiver.
    is_whole: bool = False

    @classmethod
    def among(cls, is_member: Array) -> Self:
        numbers = np.append(np.where(is_member, is_member.cumsum() - 1, -1), -1).astype(np.int32)
        return cls(np.flatnonzero(is_member), numbers, bool(is_member.all()))

    @classmethod
    def whole(cls, receivers: int) -> Self:
        return cls.among(np.ones(receivers, bool))

    def of(self, table: Array) -> Array:
        """The members' rows of a table of the network, which may lack the newest."""
        if self.is_whole:
            return table
        return table.take(self.rows[: self.rows.searchsorted(len(table))], axis=0)

    def sites(self, sites: Sites) -> Sites:
        if self.is_whole:
            return sites
        return Sites([sites.ids[row] for row in self.rows.tolist()], self.of(sites.places))

    def over(self, table: Array, own: Array) -> Array:
        """A table of the network, with the members' `own` rows in place of theirs."""
        if self.is_whole:
            return own
        table = join([table]).reshape(table.shape)
        put(table, self.of(np.arange(len(table))), own)
        return table

    def numbers_of(self, rows: Array) -> Array:
        """Of those that are members."""
        numbers = self.numbers.take(rows, mode="clip")
        return np.asarray(numbers[numbers >= 0])

    def renumbered(self, records: Array) -> Array:
        """The records whose `receiver` is a member, under its number."""
        if self.is_whole:
            return records
        kept = records.compress(self._has(records["receiver"]))
        kept["receiver"] = self.numbers[kept["receiver"]]
        return kept

    def share_of(self, training: Training) -> Training:
        """What its members heard, still under the network's rows. Tallies keep all hearers."""
        if self.is_whole:
            return training
        prompt, settled = (
            only(each, self._has(each.copies["receiver"]))
            for each in (training.prompt, training.settled)
        )
        tallies, outvoted, copies = training.tallies, training.outvoted, training.copies
        counted = np.arange(tallies["receiver"].shape[1]) < tallies["hearers"][:, None]
        return training._replace(
            prompt=prompt,
            settled=settled,
            tallies=tallies.compress((self._has(tallies["receiver"]) & counted).any(axis=1)),
            outvoted=outvoted.compress(self._has(outvoted["receiver"])),
            copies=copies.compress(self._has(copies["receiver"])),
        )

    def numbered(self, share: Training) -> Training:
        """Its `share_of` some training, under the members' numbers but for the tallies."""
        prompt, settled = (
            Samples(each.messages, self.renumbered(each.copies))
            for each in (share.prompt, share.settled)
        )
        outvoted, copies = self.renumbered(share.outvoted), self.renumbered(share.copies)
        return share._replace(prompt=prompt, settled=settled, outvoted=outvoted, copies=copies)

    def _has(self, rows: Array) -> Array:
        return np.asarray(self.numbers.take(rows, mode="clip") >= 0)


def only(samples: Samples, kept: Array) -> Samples:
    """The `kept` copies, and the messages that have any."""
    messages, copies = samples
    before = np.append(0, kept.cumsum())
    firsts = before[messages["first"]]
    counts = before[messages["first"] + messages["count"]] - firsts
    messages = messages.compress(counts > 0)
    messages["first"], messages["count"] = firsts[counts > 0], counts[counts > 0]
    return Samples(messages, copies.compress(kept))


def put(table: Array, rows: Array, values: Array) -> None:
    """Write the first values to these rows, as plain bytes, which NumPy copies far faster."""
    if count := min(len(rows), len(values)):
        row = np.dtype((np.void, table[:1].nbytes))
        table.reshape(-1).view(row)[rows[:count]] = values[:count].reshape(-1).view(row)
