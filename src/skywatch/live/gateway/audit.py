"""`GET /v1/audit`: what an operator's own tokens have changed."""

from typing import Annotated, Final

import msgspec
from aiohttp import web

from skywatch.cluster.audit.ledger import Record
from skywatch.cluster.registry import TOKEN_ACTOR
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query

PAGE_ENTRIES: Final = 1000

routes = web.RouteTableDef()


class _Page(msgspec.Struct):
    after: Annotated[int, msgspec.Meta(ge=0)] = 0


@routes.get("/v1/audit")
async def audit(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, after = (await gateway.operator(request)).id, read_query(request, _Page).after
    async with gateway.patience():
        if after > (last := await gateway.audit.last()):
            raise web.HTTPBadRequest(text=f"the audit log has not reached {after}")
        end = min(after + PAGE_ENTRIES, last)
        found = gateway.audit.read(after + 1, end)
        records = [record async for record in found if _is_by_token_of(operator, record)]
    return json_response({"records": records, "after": end, "more": end < last})


def _is_by_token_of(operator: str, record: Record) -> bool:
    """After a restore the ledger also has what administrators did to that operator."""
    return record.operator == operator and (record.actor or "").startswith(TOKEN_ACTOR)
