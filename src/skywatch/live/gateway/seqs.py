"""Checks an alert's `seq` that a client brings, since a wrong one would skip alerts in silence.

A restored cluster uses the numbers after its backup again. A client shows that it counts this
cluster's alerts by naming the stream. One that names none is believed once its token has read
across the restore here, which a cursor in the ledger of acks records. A token that is newer than
the restore is no exception, since it may replace one that was issued after the backup.

A number that such a token brings before this cluster has reached it is another program's, which
still counts the old alerts. That program will try again, so the highest such number stays refused.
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
        self._stale = f"{self._token}\nstale"

    async def start(self, seq: int | None) -> int:
        """The alert that a stream starts after: this one, or else the last acknowledged."""
        acks = self._gateway.acks
        if seq is None:
            seq = await acks.get(self._operator) or 0
        else:
            await self._require_counted_here(seq, self._reader)
            if self._predecessors and not self._named:
                await self._require_not_stale(seq)
            await self._require_reached(seq)
        for reader in {self._token, self._reader} if self._predecessors else ():
            await acks.advance(reader, len(self._predecessors))
        return seq

    async def acknowledge(self, seq: int) -> None:
        await self._require_counted_here(seq, self._token)
        await self._require_reached(seq)
        await self._gateway.acks.advance(self._operator, seq)

    async def _require_counted_here(self, seq: int, reader: str) -> None:
        if self._named != self._gateway.stream_name(self._operator):
            ends = await self._ends_before(seq)
            known = 0 if self._named else await self._gateway.acks.at_least(reader, len(ends))
            if known < len(ends):
                raise self._refusal(seq, ends[known])

    async def _require_not_stale(self, seq: int) -> None:
        acks = self._gateway.acks
        if ends := await self._ends_before(seq):
            if not await self._is_reached(seq):
                await acks.advance(self._stale, seq)
            if await acks.at_least(self._stale, seq) == seq:
                raise self._refusal(seq, ends[-1])

    async def _require_reached(self, seq: int) -> None:
        if not await self._is_reached(seq):
            last = self._gateway.alerts.last_seq(self._operator)
            reason = f"there is no alert {seq}; this operator's last is {last}"
            raise web.HTTPBadRequest(text=reason)

    async def _is_reached(self, seq: int) -> bool:
        alerts = self._gateway.alerts
        if seq > alerts.last_seq(self._operator):
            await alerts.catch_up()
        return seq <= alerts.last_seq(self._operator)

    async def _ends_before(self, seq: int) -> list[int]:
        """The last alert of each backup that this cluster comes from, if it is an earlier one."""
        seqs = [await self._gateway.alerts.seqs_at(old.step) for old in self._predecessors]
        return [end for each in seqs if (end := each.alert(self._operator)) < seq]

    def _refusal(self, seq: int, end: int) -> web.HTTPException:
        stream = self._gateway.stream_name(self._operator)
        return web.HTTPBadRequest(
            text=f"this cluster was restored from a backup that ends with alert {end}, and uses "
            f"later numbers again. Resume after {end}, and delete any cursor file. If {seq} is "
            f"this cluster's own, keep a cursor file or send the header `{STREAM_HEADER}: {stream}`"
        )
