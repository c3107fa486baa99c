"""Operators' clients, writing down all that they receive. They share no code with the product's."""

import asyncio
import contextlib
import functools
import itertools
import json
import random
import ssl
import time
from enum import StrEnum
from typing import NamedTuple

import aiohttp
import zstandard

from tests.faults.record import MOVED, append

SILENCE_S = 1.5
"""A client leaves a gateway that is silent for this long, as docs/api.md tells it to."""
LAST_WORDS_S = 240.0
_RESUMING_S = 25.0
_KINDS = "verdicts", "late", "status", "lost", "tracks", "alerts", "pauses", "visits", "refusals"
_BROKEN = aiohttp.ClientError, TimeoutError, OSError


class Habit(StrEnum):
    STEADY = "steady"  # leaves a gateway only when it fails
    RESTLESS = "restless"  # changes gateway every few seconds, and resumes alerts by its acks
    LATECOMER = "latecomer"  # takes one event, and comes back for the rest when the run is over


class Listener(NamedTuple):
    operator: str
    habit: Habit

    @property
    def name(self):
        return f"{self.operator}.{self.habit}"


def authority_of(cluster_folder):
    return next(cluster_folder.glob("tls/ca.pem"), None)


def run_operators(listeners, folder, urls, authority, together, finish):
    """Listen until every verdict up to the time in `finish` has come, once that is set."""

    async def main():
        timeout = aiohttp.ClientTimeout(sock_connect=1.0, sock_read=SILENCE_S)
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
            clients = [
                _Client(folder, each, urls, authority, session, finish) for each in listeners
            ]
            running = asyncio.gather(*(client.run() for client in clients))
            await asyncio.gather(*(client.begun.wait() for client in clients))
            for _ in range(2):
                await asyncio.to_thread(together.wait)
            await running

    asyncio.run(main())


@functools.cache
def _trusting(authorities):
    return ssl.create_default_context(cadata=authorities)


class _Client:
    def __init__(self, folder, listener, urls, authority, session, finish):
        self._folder, self._listener, self._urls = folder, listener, urls
        self._authority, self._session, self._finish = authority, session, finish
        self._rng = random.Random(listener.name)
        self._files, self._count, self._through = {}, itertools.count(), 0.0
        self.begun = asyncio.Event()

    async def run(self):
        with contextlib.ExitStack() as files:
            for kind in _KINDS:
                path = self._folder / f"{kind}-{self._listener.name}.jsonl.zst"
                self._files[kind] = files.enter_context(
                    zstandard.open(path, "wb", zstandard.ZstdCompressor(1))
                )
            async with asyncio.TaskGroup() as tasks:
                streams = [tasks.create_task(each) for each in (self._verdicts(), self._alerts())]
                await self._run_over()
                while self._through < self._finish.value > time.time() - LAST_WORDS_S:
                    await asyncio.sleep(0.2)
                await asyncio.sleep(5)  # for the last alerts
                for stream in streams:
                    stream.cancel()

    async def _run_over(self):
        while not self._finish.value:
            await asyncio.sleep(0.2)

    async def _verdicts(self):
        resume = {}
        for url in self._gateways():
            async for kind, event_id, data in self._events(f"{url}/v1/verdicts", resume):
                resume = {"Last-Event-ID": event_id}
                if kind in self._files:
                    self._note(kind, data, url)
                if kind == "status" and _is_whole(status := json.loads(data)):
                    self._through = status["time"] - status["lag_s"]
                self.begun.set()
                if self._away():
                    break
            if self._away():
                await self._run_over()

    async def _alerts(self):
        if self._listener.habit is Habit.LATECOMER:
            await self._run_over()
        seq = 0
        for url in self._gateways():
            resume = {"Last-Event-ID": str(seq)}
            if self._listener.habit is Habit.RESTLESS:
                await self._acknowledge(seq)
                resume = {}
            async for _, event_id, data in self._events(f"{url}/v1/alerts", resume):
                self._note("alerts", data)
                seq = int(event_id)

    def _away(self):
        latecomer = self._listener.habit is Habit.LATECOMER
        return latecomer and self.begun.is_set() and not self._finish.value

    async def _acknowledge(self, seq):
        for url in self._gateways():
            with contextlib.suppress(*_BROKEN):
                path, body = f"{url}/v1/alerts/ack", {"seq": seq}
                async with self._session.post(path, json=body, **self._access({})) as response:
                    if await self._accepted(response):
                        return
            await asyncio.sleep(0.2)

    def _access(self, headers):
        """With the credentials as they are now."""
        token = json.loads((self._folder / "tokens.json").read_text())[self._listener.operator]
        tls = _trusting(self._authority and self._authority.read_text())
        return {"headers": headers | {"Authorization": f"Bearer {token}"}, "ssl": tls}

    def _gateways(self):
        """Each in turn, for ever."""
        moved, known = self._folder / MOVED["api"], None
        while True:
            urls = moved.read_text().split() if moved.exists() else self._urls
            if urls != known:
                known, cycle = urls, itertools.cycle(self._rng.sample(urls, len(urls)))
            yield next(cycle)

    async def _events(self, url, resume):
        """Those of one connection. A restless client hangs up after any event."""
        restless = self._listener.habit is Habit.RESTLESS
        leave = time.time() + (self._rng.uniform(0.5, 6) if restless else 1e9)
        with self._visiting(url) as visit, contextlib.suppress(*_BROKEN):
            async with self._session.get(url, **self._access(resume)) as response:
                if await self._accepted(response):
                    async for fields in self._timed(url, _server_sent(response.content)):
                        visit["heard"] = time.time()
                        if b"event" in fields:
                            yield fields[b"event"].decode(), fields[b"id"].decode(), fields[b"data"]
                        if time.time() > leave:
                            return
        await asyncio.sleep(0.1)

    @contextlib.contextmanager
    def _visiting(self, url):
        visit = {"url": url, "opened": time.time(), "heard": time.time()}
        try:
            yield visit
        finally:
            if not self._files["visits"].closed:
                self._note("visits", json.dumps(visit).encode())

    async def _timed(self, url, events):
        """A `status` or a comment is a sign of life."""
        alive = time.time()

        def note_any_pause():
            if (pause_s := time.time() - alive) > 1:
                self._note("pauses", json.dumps({"url": url, "pause_s": pause_s}).encode())

        try:
            async for fields in events:
                if fields.get(b"event", b"status") == b"status":
                    note_any_pause()
                    alive = time.time()
                yield fields
        except TimeoutError:
            note_any_pause()
            raise
        note_any_pause()  # a gateway may end a stream, but not fall silent first

    async def _accepted(self, response):
        if response.status not in (200, 503):
            text = f"{response.url.path}: {response.status} {await response.text()}"
            self._note("refusals", json.dumps(text).encode())
        return response.status == 200

    def _note(self, kind, data, gateway=""):
        self._files[kind].write(
            b'{"client":"%b","event":%d,"received":%.3f,"gateway":"%b","data":%b}\n'
            % (self._listener.name.encode(), next(self._count), time.time(), gateway.encode(), data)
        )


def _is_whole(status):
    return not (status["delayed"] or status.get("partial"))


def resume_alerts(folder, url, authority, streams=80):
    """Open many alert streams at once, from the first alert, as soon as the gateway listens."""
    tokens = json.loads((folder / "tokens.json").read_text()).values()

    async def resume(session, token):
        headers = {"Authorization": f"Bearer {token}", "Last-Event-ID": "0"}
        while True:
            opened = said_ok = time.time()
            with contextlib.suppress(aiohttp.ClientError):
                async with session.get(f"{url}/v1/alerts", headers=headers) as response:
                    response.raise_for_status()
                    async for fields in _server_sent(response.content):
                        if b"event" in fields:
                            row = {"time": opened, "first_s": time.time() - opened}
                            row["ok_s"] = said_ok - opened
                            return append(folder / "resumed.jsonl", row)
                        said_ok = time.time() if fields.get(b"") == b"ok" else said_ok
            await asyncio.sleep(0.05)

    async def main():
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=authority), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session:
            chosen = itertools.islice(itertools.cycle(tokens), streams)
            tasks = [asyncio.create_task(resume(session, token)) for token in chosen]
            done, waiting = await asyncio.wait(tasks, timeout=_RESUMING_S)
            for task in waiting:  # their operators may have no alert yet
                task.cancel()
            assert [task.result() for task in done], "no stream was sent an alert"

    asyncio.run(main())


async def _server_sent(content):
    """An event may be megabytes long, so its chunks are joined only once it has ended."""
    chunks = [b""]
    async for chunk in content.iter_any():
        chunks.append(chunk)
        if b"\n\n" not in chunks[-2][-1:] + chunk:
            continue
        *events, unfinished = b"".join(chunks).split(b"\n\n")
        chunks = [unfinished]
        for event in events:
            yield dict(line.split(b": ", 1) for line in event.split(b"\n"))
