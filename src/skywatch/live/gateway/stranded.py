"""Which receivers may still be feeding an ingest node that has fallen silent, and no other.

A node that is cut off keeps its feeders and takes no more. One that has lost its power loses them
to the others. So their receivers tell the two apart, though the nodes are silent alike.
It uses no socket and no clock. Sets of receivers are integers, with a bit for each.
"""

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
    missing: int  # those that it had, and that no other machine has had since


class _Told(msgspec.Struct, array_like=True):
    ingest: int
    machine: str
    sending: str  # in hex
    missing: str


class Stranded:
    def __init__(self) -> None:
        self._rolls: dict[int, _Roll] = {}
        self._heard = 0.0

    def may_feed(self, ingest: int) -> bool:
        """Whether any may. So it is if nobody witnessed that node fall silent."""
        return ingest not in self._rolls or self._rolls[ingest].missing != 0

    def hear(self, report: Report, machine: str, now: float) -> None:
        if now - self._heard > SILENT_S:  # it may have missed a node's last reports
            self._rolls = self._silent()
        self._heard = now
        sending = attached = int.from_bytes(report.connected.tobytes(), "little")
        if report.attached is not None:
            attached |= int.from_bytes(report.attached.tobytes(), "little")
        self._rolls[report.ingest] = _Roll(machine, now, sending, attached)
        for roll in self._rolls.values():
            if roll.machine != machine:  # an idle connection of a busy receiver may be a dead one
                roll.missing &= ~(sending | (attached & ~roll.sending))

    def tell(self) -> bytes | None:
        """What a gateway that has just started cannot know, if there is any."""
        silent = self._silent().items()
        told = [_Told(index, it.machine, hex(it.sending), hex(it.missing)) for index, it in silent]
        return msgspec.msgpack.encode(told) if told else None

    def learn(self, told: bytes) -> None:
        for each in msgspec.msgpack.decode(told, type=list[_Told]):
            roll = _Roll(each.machine, -SILENT_S, int(each.sending, 16), int(each.missing, 16))
            self._rolls.setdefault(each.ingest, roll)

    def _silent(self) -> dict[int, _Roll]:
        since = self._heard - SILENT_S
        return {index: roll for index, roll in self._rolls.items() if roll.heard < since}
