"""Checks an alert's `seq` that a client brings, since a wrong one would skip alerts in silence.

A restored cluster uses the numbers after its backup again. A client shows that it counts this
cluster's alerts by naming the stream. One that names none is believed once its token has read
across the restore here, which a cursor in the ledger of acks records. A token that is newer than
the restore is no exception, since it may replace one that was issued after the backup.
"""

from aiohttp import web

from skywatch.cluster.registry import token_digest
from skywatch.live.gateway.gateway import GATEWAY, STREAM_HEADER, bearer


class Seqs:
    def __init__(self, request: web.Request, operator: str) -> None:
        self._gateway, self._operator = request.app[GATEWAY], operator
        self._named = request.headers.get(STREAM_HEADER)
        self._predecessors = self._gateway.node.registry.predecessors
        token = token_digest(bearer(request))[:6].hex()
        self._token = f"restores\n{token}"  # no operator's id has a line break
        self._reader = self._token if self._named else f"{self._token}\nbare"

    async def start(self, seq: int | None) -> int:
        """The alert that a stream starts after: this one, or else the last acknowledged."""
        acks = self._gateway.acks
        if seq is None:
            seq = await acks.get(self._operator) or 0
        else:
            await self._require(seq, self._reader)
        for reader in {self._token, self._reader} if self._predecessors else ():
            await acks.advance(reader, len(self._predecessors))
        return seq

    async def acknowledge(self, seq: int) -> None:
        await self._require(seq, self._token)
        await self._gateway.acks.advance(self._operator, seq)

    async def _require(self, seq: int, reader: str) -> None:
        alerts, operator = self._gateway.alerts, self._operator
        if self._named != (ours := self._gateway.stream_name(operator)):
            ends = [(await alerts.seqs_at(old.step)).alert(operator) for old in self._predecessors]
            crossed = sum(seq > end for end in ends)
            known = 0 if self._named else await self._gateway.acks.at_least(reader, crossed)
            if known < crossed:
                raise web.HTTPBadRequest(text=_after_restore(seq, ends[known], ours))
        if seq > alerts.last_seq(operator):
            await alerts.catch_up()
        if seq > (last := alerts.last_seq(operator)):
            reason = f"there is no alert {seq}; this operator's last is {last}"
            raise web.HTTPBadRequest(text=reason)


def _after_restore(seq: int, end: int, stream: str) -> str:
    return (
        f"this cluster was restored from a backup that ends with alert {end}, and uses later "
        f"numbers again. Resume after {end}, and delete any cursor file. If {seq} is this "
        f"cluster's own, keep a cursor file or send the header `{STREAM_HEADER}: {stream}`"
    )
