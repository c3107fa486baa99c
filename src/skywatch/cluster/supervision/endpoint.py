"""The supervisor's port: for commands, for the other machines, and for monitoring."""

import asyncio
import contextlib
import secrets
import ssl
from collections.abc import AsyncIterator
from typing import Final

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from skywatch.base.errors import InputError
from skywatch.base.http_server import discreet_runner
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Layout
from skywatch.cluster.planning.certificates import key_id_in, name_in
from skywatch.cluster.registry import token_digest
from skywatch.cluster.supervision import credentials
from skywatch.cluster.supervision.metrics import metrics_page
from skywatch.cluster.supervision.peers import MARK_HEADER, SEAL_HEADER, seal
from skywatch.cluster.supervision.survey import Survey

DYING_S: Final = 1.0
"""How long a process that was killed a moment ago may take to be seen dead."""
LAUNCH_S: Final = 20.0
"""On a busy machine the last of many launches waits for seconds."""
PROBE_S: Final = 1.0
_PROBES: Final = "/live", "/ready"
_SCRAPED: Final = "/health", "/metrics"
_FOR_MEMBERS: Final = "/clocks", "/layout", "/machine", "/cluster", "/summary"
_POLL_S: Final = 0.01


class _Handlers:
    def __init__(self, survey: Survey) -> None:
        self._survey = survey
        self._serving: tuple[float, asyncio.Task[bool]] | None = None

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        config = self._survey.supervisor.config
        is_member = not config.tls or _is_member(request, config.layout)
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        is_scraper = token_digest(token).hex() == config.layout.scrape_digest
        if not (is_member or request.path in _PROBES or (is_scraper and request.path in _SCRAPED)):
            raise web.HTTPUnauthorized
        return await handler(request)

    async def live(self, _request: web.Request) -> web.Response:
        return web.Response()

    async def ready(self, _request: web.Request) -> web.Response:
        """Anybody may ask, so the nodes are asked only so often."""
        if not self._serving or uptime() > self._serving[0] + PROBE_S:
            self._serving = uptime(), asyncio.create_task(self._survey.is_serving())
        return web.Response(status=200 if await asyncio.shield(self._serving[1]) else 503)

    async def clocks(self, _request: web.Request) -> web.Response:
        return _json(self._survey.timekeeper.read())

    async def layout(self, request: web.Request) -> web.Response:
        """A caller may bring its own, if it is a member or has been added since this layout."""
        own = (config := self._survey.supervisor.config).layout
        if request.method == "POST" and (certificate := _certificate_of(request)):
            known = {*(machine.name for machine in own.known_machines), *own.removed}
            body, given = await request.read(), request.headers.get(SEAL_HEADER, "")
            is_sealed = given.isascii() and secrets.compare_digest(given, seal(config, body))
            if _is_listed(certificate, own) or (is_sealed and name_in(certificate) not in known):
                self._survey.hear(msgspec.json.decode(body, type=Layout))
        return _json(own)

    async def add_mark(self, _request: web.Request, response: web.StreamResponse) -> None:
        response.headers[MARK_HEADER] = self._survey.supervisor.config.layout.mark

    async def machine(self, _request: web.Request) -> web.Response:
        return _json(await self._survey.machine())

    async def cluster(self, request: web.Request) -> web.Response:
        self._require_password(request)
        return _json(await self._survey.cluster())

    async def summary(self, _request: web.Request) -> web.Response:
        return _json(await self._survey.summary())

    async def health(self, _request: web.Request) -> web.Response:
        status = await self._survey.cluster()
        return web.Response(
            text="\n".join(status.problems) or "ready", status=200 if status.ready else 503
        )

    async def metrics(self, _request: web.Request) -> web.Response:
        page = await metrics_page(self._survey)
        return web.Response(body=page, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def start(self, request: web.Request) -> web.Response:
        self._require_password(request)
        child = self._survey.supervisor.children.get(name := request.match_info["name"])
        if child is None:
            raise web.HTTPConflict(text=f"the cluster is still starting, and will start {name}")
        starts, alive_s = child.starts, 0.0
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAUNCH_S):
                while child.starts == starts and alive_s < DYING_S:
                    child.start()
                    await asyncio.sleep(_POLL_S)
                    alive_s += _POLL_S if child.pid else 0.0
        if child.pid is None:
            slow = f"has not started in {LAUNCH_S:g} s, but on a busy machine it still may"
            what = slow if child.starts == starts else "did not start"
            raise web.HTTPConflict(text=f"{name} {what}: see logs/{name}.log")
        outcome = "is running already" if child.starts == starts else "started"
        return web.Response(text=f"{name} {outcome}, pid {child.pid}")

    async def credentials(self, request: web.Request) -> web.Response:
        step = msgspec.json.decode(await request.read(), type=credentials.Step)
        try:
            return _json(credentials.take(self._survey.supervisor, step))
        except (InputError, OSError) as error:
            raise web.HTTPConflict(text=str(error)) from error

    def _require_password(self, request: web.Request) -> None:
        expected = f"Bearer {self._survey.supervisor.config.password}".encode()
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not secrets.compare_digest(given, expected):
            raise web.HTTPUnauthorized(text="another cluster holds this one's ports")


def _is_member(request: web.Request, layout: Layout) -> bool:
    """A machine that is no longer one may still ask for the layout, to learn that."""
    certificate = _certificate_of(request)
    return bool(certificate and (request.path == "/layout" or _is_listed(certificate, layout)))


def _is_listed(certificate: bytes, layout: Layout) -> bool:
    return not layout.keys or key_id_in(certificate) in layout.admitted_keys


def _certificate_of(request: web.Request) -> bytes | None:
    """The caller's, which the authority has signed. PEM."""
    connection = request.get_extra_info("ssl_object")
    certificate = connection and connection.getpeercert(binary_form=True)
    return ssl.DER_cert_to_PEM_cert(certificate).encode() if certificate else None


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


@contextlib.asynccontextmanager
async def endpoint(survey: Survey) -> AsyncIterator[None]:
    config, handlers = survey.supervisor.config, _Handlers(survey)
    app = web.Application(middlewares=[handlers.guard])
    for path in (*_PROBES, *_SCRAPED, *_FOR_MEMBERS):
        app.router.add_get(path, getattr(handlers, path[1:]))
    app.router.add_post("/start/{name}", handlers.start)
    if config.tls:
        app.router.add_post("/credentials", handlers.credentials)
        app.router.add_post("/layout", handlers.layout)
    app.on_response_prepare.append(handlers.add_mark)
    runner = discreet_runner(app, keepalive_timeout=30)
    await runner.setup()
    try:
        tls = config.tls and config.tls.server_context()
        if tls:
            tls.verify_mode = ssl.CERT_OPTIONAL
        await web.TCPSite(runner, config.listen, config.own_machine.port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()
