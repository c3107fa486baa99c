"""`POST /v1/marks`: a person's mark or note on incidents, area events and gaps."""

import math

from aiohttp import web
from msgspec import UNSET

from skywatch.live.gateway.gateway import GATEWAY, json_response, read_body
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.marks import Made, Marking, OtherNote

routes = web.RouteTableDef()


@routes.post("/v1/marks")
async def marks(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    token = await gateway.token(request, "mark")
    operator, marking = token.operator, await read_body(request, Marking)
    names, by = [*dict.fromkeys(marking.incidents)], token.name or token.id
    mark, note, replaces = marking.mark, marking.note, marking.replaces
    if mark is UNSET and (note is None or len(names) != 1):
        raise web.HTTPBadRequest(text="bad body: give a `mark`, or else a `note` for one ID")
    async with gateway.patience():
        await gateway.alerts.catch_up()
        renewals = await _renewals(request, operator, names)
        action = "mark.noted" if mark is UNSET else f"mark.{mark or 'removed'}"
        await gateway.record(token, action, names, note or "")
        try:
            if mark is UNSET:
                await gateway.marks.put_note(operator, names[0], note or "", by, replaces)
            else:
                covers, less = _covered(renewals, marking.renewed)
                now = gateway.node.now()
                made = Made(mark, covers, note, by, now, keeps_note=True, covers_less=less)
                await gateway.marks.put(operator, names, made, replaces)
        except OtherNote:
            await gateway.record(token, "mark.refused", names, "")
            raise web.HTTPConflict(text="somebody else has just changed the note") from None
    return json_response(marking)


def _covered(
    renewals: dict[str, float | None], seen: float | None
) -> tuple[float, dict[str, float]]:
    """Returns the newest renewal that a mark covers, and each ID's own where that is older."""
    newest = math.inf if seen is None else seen
    own = {name: min(time or 0.0, newest) for name, time in renewals.items()}
    covers = max(own.values(), default=0.0)
    return covers, {name: time for name, time in own.items() if time < covers}


async def _renewals(
    request: web.Request, operator: str, names: list[str]
) -> dict[str, float | None]:
    """When each of these was last renewed. It refuses any that the operator was not sent."""
    alerts = request.app[GATEWAY].alerts
    found = {name: each.latest.renewed for name, each in alerts.current(operator).items()}
    found |= dict.fromkeys(alerts.current_events(operator))
    events = {name: (e.ended or e).renewed for name, e in alerts.state.areas.events.items()}
    if past := [name for name in names if name not in found]:
        found |= await request.app[INDEX].ask(
            lambda history: {name: _past_renewal(history, operator, name) for name in past}
        )
    return {name: events.get(name, found[name]) for name in names}


def _past_renewal(history: AlertTables, operator: str, name: str) -> float | None:
    if found := history.incident(operator, name):
        return found[0].latest.renewed
    if gap := history.gap(operator, name):
        return gap.renewed
    if history.was_sent_event(operator, name):
        return event.renewed if (event := history.event(name)) else None
    raise web.HTTPNotFound(text=f"this operator was not sent {name}")
