"""Which receivers may still be feeding an ingest node that has fallen silent, and no other.

A node that is cut off keeps its feeders and takes no more. One that has lost its power loses them
to the others. So their receivers tell the two apart, though the nodes are silent alike.
It uses no socket and no clock. Sets of receivers are integers, with a bit for each.
"""

import math
from collections.abc import Container
from typing import Final

import msgspec

from skywatch.live.ingest.peers import Report

SILENT_S: Final = 3.0
"""Nodes report once a second."""


class _Roll(msgspec.Struct):
    """As of a node's last report."""

    machine: str
    heard: float
    sending: int
    attached: int
    twice: int  # those that fed another machine too
    staying: int  # those that have not since made a connection in place of this node's


class _Told(msgspec.Struct, array_like=True):
    ingest: int
    machine: str
    receivers: list[str]  # a roll's sets, in hex


class Stranded:
    def __init__(self) -> None:
        self._rolls: dict[int, _Roll] = {}
        self._heard = 0.0

    def may_feed(self, ingest: int) -> bool:
        """Whether any may. So it is if nobody witnessed that node fall silent."""
        if not (roll := self._rolls.get(ingest)):
            return True
        return roll.staying & ~self._elsewhere(roll)[0] != 0

    def hear(self, report: Report, machine: str, now: float) -> None:
        if now - self._heard > SILENT_S:  # it may have missed a node's last reports
            self._rolls = self._silent()
        self._heard = now
        sending = attached = int.from_bytes(report.connected.tobytes(), "little")
        if report.attached is not None:
            attached |= int.from_bytes(report.attached.tobytes(), "little")
        own = self._rolls[report.ingest] = _Roll(machine, now, sending, attached, 0, attached)
        own.twice = self._elsewhere(own)[0]
        for roll in self._silent().values():
            once, twice = self._elsewhere(roll)
            roll.staying &= ~(twice | (once & ~roll.twice))

    def tell(self, ingests: Container[int] | None = None) -> bytes | None:
        """What a gateway that has just started cannot know, if there is any."""
        told = [
            _Told(index, it.machine, [*map(hex, (it.sending, it.attached, it.twice, it.staying))])
            for index, it in self._silent().items()
            if ingests is None or index in ingests
        ]
        return msgspec.msgpack.encode(told) if told else None

    def learn(self, told: bytes) -> None:
        for each in msgspec.msgpack.decode(told, type=list[_Told]):
            sets = (int(digits, 16) for digits in each.receivers)
            self._rolls.setdefault(each.ingest, _Roll(each.machine, -math.inf, *sets))

    def _elsewhere(self, roll: _Roll) -> tuple[int, int]:
        """Those that feed at least one node on another machine, and at least two.

        An idle connection does not count for a receiver that was sending only to this node, since
        it may be a dead one.
        """
        once = twice = 0
        must_send = roll.sending & ~roll.twice
        for other in self._rolls.values():
            if other.machine != roll.machine and other.heard >= self._heard - SILENT_S:
                there = other.sending | (other.attached & ~must_send)
                once, twice = once | there, twice | (once & there)
        return once, twice

    def _silent(self) -> dict[int, _Roll]:
        since = self._heard - SILENT_S
        return {index: roll for index, roll in self._rolls.items() if roll.heard < since}
