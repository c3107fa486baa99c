"""`GET /v1/receiver`: a receiver's own status, for whoever holds its UUID or its owner's key."""

import asyncio
import functools
import math
from collections.abc import Iterable
from typing import Any

from aiohttp import web

from skywatch.cluster.config import Role
from skywatch.cluster.joining import HOUR_S
from skywatch.cluster.logs import CALIBRATION
from skywatch.cluster.registry import Owner, Registry
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.radios import ADVICE, RadioState
from skywatch.history.models.parts import read_calibration
from skywatch.history.models.versions import Versions
from skywatch.live.gateway.gateway import GATEWAY, Gateway, bearer, json_response, unauthorized
from skywatch.live.gateway.setup_lines import setup_lines
from skywatch.live.ingest.enquiry import NodeState, ReceiverState, ask_nodes, receivers_in
from skywatch.live.learning.enquiry import Dossier, ask_calibrator
from skywatch.storage.log import Bus, Store

STATES = "disconnected", "connected", "probation", "calibrated", "quarantined"
SILENT_S = 60.0
"""A connected receiver that has sent no position for this long is not being used."""

_AT_ONCE = 2000  # receivers, so that streams go on meanwhile
_PAUSE_S = 10.0
_FOLLOW_S = 2.0
_RECORD = "incidents_helped", "counted_since", "lately_helped"
_SILENT = (
    "It is connected, but sends no aircraft's position. Unless its sky is empty, check the "
    "antenna, that its own map shows aircraft, and that it sends Beast output. If it feeds "
    "through an aggregator, check that it is still connected there."
)
_PAUSED = "It has sent no position for {:.0f} s. Unless its sky is empty, check the feeder."
_ABSENT = "It is not connected. Check that the feeder is running, and its address and UUID."
_UNREACHED = (
    "It is not connected to any node that answers, but part of the cluster does not just now. "
    "Ask again in a minute."
)
_WRONG_HEIGHT = (
    "Its registered height seems about {} m too {}. Give it in metres above sea level, not in feet."
)
_AUDITIONS = {
    "too_few": "It has lately shared too few aircraft with proven receivers to be checked.",
    "agrees": "What it hears agrees with proven receivers.",
    "misplaced": "The aircraft that it hears do not fit its site. Check its position and height.",
    "unsteady": ClockState.ROUGH.reason,
}

routes = web.RouteTableDef()


class Calibration:
    """The newest states. They are read only when asked for, and once for all who ask."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._versions = Versions(store, CALIBRATION)
        self._reading = asyncio.Lock()

    async def of(self, rows: Iterable[int]) -> list[tuple[RadioState, ClockState]]:
        known: list[tuple[int, int]] = []
        if number := await (await self._store.log(CALIBRATION)).last_hint():
            async with self._reading:
                clocks, radios = read_calibration(await self._versions.at(number))
            known = list(zip(radios["state"].tolist(), clocks["state"].tolist(), strict=True))
        new = RadioState.LEARNING, ClockState.UNHEARD
        states = (known[row] if row < len(known) else new for row in rows)
        radio_states, clock_states = list(RadioState), list(ClockState)
        return [(radio_states[radio], clock_states[clock]) for radio, clock in states]


CALIBRATED = web.AppKey("calibration", Calibration)


@routes.get("/v1/receiver")
async def receiver(request: web.Request) -> web.Response:
    gateway, secret = request.app[GATEWAY], bearer(request)
    registry, bus = gateway.node.registry, gateway.node.store.bus
    await gateway.confirm_registry()
    owned = registry.row_owned_by(secret)
    if (row := registry.row_of(secret) if owned is None else owned) is None:
        raise unauthorized("no receiver has that UUID or key")
    nodes = _ingest_nodes(registry)
    async with gateway.patience():
        while _is_doubtful(answers := await ask_nodes(bus, row, nodes), gateway, row):
            await asyncio.sleep(0.1)
        (state,) = await request.app[CALIBRATED].of([row])
    own, link = registry.receivers[row], receivers_in(answers).get(row)
    dossier = await ask_calibrator(bus, row)
    if not link:  # only its record still holds
        dossier = Dossier(**{name: getattr(dossier, name) for name in _RECORD})
    radio, clock = _in_force(registry, own.id, *state)
    status = describe(link, radio, clock, all_answered=len(answers) >= nodes)
    if status["state"] == "probation" and dossier.finding in ("misplaced", "unsteady"):
        status["fix"] = status["why"] = _AUDITIONS[dossier.finding]
    if dossier.height_m is not None:
        error_m = round((own.alt_m - dossier.height_m) / 100) * 100
        height = _WRONG_HEIGHT.format(abs(error_m), "high" if error_m > 0 else "low")
        status["fix"] = status["why"] = " ".join(filter(None, [status["fix"], height]))
    links = [each.receivers[row] for each in answers if row in each.receivers]
    status["figures"] = _figures(links, dossier, gateway.node.now())
    status["probation"] = _probation(registry, own.id, dossier)
    if owned is not None:  # the UUID travels in clear, so it must not lead to anybody's home
        status["site"] = {"lat": own.lat, "lon": own.lon, "alt_m": own.alt_m}
        found = dossier.surveyed and zip(("lat", "lon", "radius_m"), dossier.surveyed, strict=True)
        status["surveyed"] = found and {name: round(value, 6) for name, value in found}
        status["setup"] = setup_lines(gateway, own.id, "YOUR-UUID")
    return json_response({"id": own.id, **status})


def _is_doubtful(answers: list[NodeState], gateway: Gateway, row: int) -> bool:
    """A silence may be this gateway's own, and a feed takes a moment to follow a new site."""
    registry = gateway.node.registry
    changes = registry.owners.get(registry.receivers[row].id, Owner()).changed
    has_just_moved = any(gateway.node.now() < time + _FOLLOW_S for time in changes)
    is_silenced = not answers and gateway.feed.stalled()
    return is_silenced or (has_just_moved and not _is_heard(receivers_in(answers).get(row)))


def _is_heard(link: ReceiverState | None) -> bool:
    return link is not None and link.silent_s is not None


def _in_force(
    registry: Registry, name: str, radio: RadioState, clock: ClockState
) -> tuple[RadioState, ClockState]:
    """The model hears of a newcomer some seconds after the registry, and uses none till then."""
    return RadioState.PROBATION if registry.is_on_probation(name) else radio, clock


def _figures(links: list[ReceiverState], dossier: Dossier, now: float) -> dict[str, Any]:
    rates = [link.positions_per_s for link in links if link.positions_per_s is not None]
    uptimes_s = [round(now - link.connected) for link in links if link.connected]
    names = "aircraft", "range_km", "clock_partners", "incidents_helped", "counted_since"
    return {
        "positions_per_s": max(rates, default=None),
        "uptime_s": max(uptimes_s, default=None),
        **{name: getattr(dossier, name) for name in names},
        "lately_helped": [{"time": time, "aircraft": name} for time, name in dossier.lately_helped],
    }


def _probation(registry: Registry, name: str, dossier: Dossier) -> dict[str, Any] | None:
    if not registry.is_on_probation(name):
        return None
    since, hours = registry.owners[name].on_probation_since, registry.settings.probation_hours
    return {
        "earliest_end": None if since is None or hours is None else since + hours * HOUR_S,
        "finding": dossier.finding,
        "why": _AUDITIONS.get(dossier.finding or ""),
    }


async def describe_all(registry: Registry, bus: Bus, calibration: Calibration) -> dict[str, Any]:
    """What `describe` says of each receiver that may feed, by its id."""
    rows = [row for row, receiver in enumerate(registry.receivers) if receiver.uuid_digest]
    answers, states = await ask_nodes(bus), await calibration.of(rows)
    links, all_answered = receivers_in(answers), len(answers) >= _ingest_nodes(registry)
    described = {}
    for row, state in zip(rows, states, strict=True):
        name = registry.receivers[row].id
        in_force = _in_force(registry, name, *state)
        described[name] = _describe_alike(
            _kind(links.get(row)), *in_force, all_answered=all_answered
        )
        if len(described) % _AT_ONCE == 0:
            await asyncio.sleep(0)
    return described


def _kind(link: ReceiverState | None) -> ReceiverState | None:
    """Without what makes no difference to `describe`."""
    if link is None:
        return None
    silent_s = link.silent_s and float(math.ceil(link.silent_s)) * (link.silent_s > _PAUSE_S)
    return ReceiverState("", silent_s, link.problem)


def _ingest_nodes(registry: Registry) -> int:
    return len(registry.layout.with_role(Role.INGEST)) if registry.layout else 1


def describe(
    link: ReceiverState | None, radio: RadioState, clock: ClockState, *, all_answered: bool = True
) -> dict[str, Any]:
    """Whether a receiver is `used` (yes, partly or no), and what its volunteer should `fix`."""
    fix: str | None
    if link is None:
        used, state, fix = "no", "disconnected", _ABSENT if all_answered else _UNREACHED
    elif link.problem:
        used, state, fix = "no", "quarantined", link.problem
    elif link.silent_s is None or link.silent_s > SILENT_S:
        used, state, fix = "no", "connected", _SILENT
    elif radio == RadioState.PROBATION:
        used, state, fix = "no", "probation", None
    elif radio > RadioState.TRUSTED:
        used = "no" if radio >= RadioState.UNCORROBORATED else "partly"
        state, fix = "quarantined", ADVICE[radio]
    elif clock >= ClockState.JUMPED:
        used, state = "partly", "quarantined"
        fix = f"{clock.reason} What it hears still counts, but not when."
    else:
        used, state = "yes", "calibrated" if clock >= ClockState.CALIBRATED else "connected"
        fix = clock.reason if clock == ClockState.RELOCATED else None
        if link.silent_s > _PAUSE_S:
            fix = _PAUSED.format(link.silent_s)
    return {
        "used": used,
        "fix": fix,
        "state": state,
        "why": fix or (ADVICE[radio] if state == "probation" else clock.reason),
        "radio": {"state": radio.name.lower(), "why": ADVICE[radio]},
        "clock": {"state": clock.name.lower(), "why": clock.reason},
    }


_describe_alike = functools.lru_cache(4096)(describe)
