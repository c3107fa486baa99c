"""A request that a closed connection has lost is repeated, and one that is only slow is not."""

import asyncio

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.access import Access, Server
from skywatch.storage.log.jetstream.link import Link
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.wire import Received
from tests.storage.log.virtual import VirtualLoop

ANSWER = [Received("", "", b"", b"slices")]
NOBODY = [Received("", "", b"NATS/1.0 503\r\n", b"")]


async def slow(links):
    await asyncio.sleep(4)
    return ANSWER


async def answerer_is_redialling(links):
    return NOBODY


async def own_connection_closes(links):
    return []


async def answer_is_lost_with_another_server(links):
    links.all["c"].client = None
    links._note_changes()
    await asyncio.Future()


@pytest.mark.parametrize(
    ("first_fate", "requests", "most_s"),
    [
        (slow, 1, 4.1),
        (answerer_is_redialling, 2, 0.5),
        (own_connection_closes, 2, 0.5),
        (answer_is_lost_with_another_server, 2, 0.5),
    ],
)
def test_only_a_sign_of_loss_repeats_a_request(first_fate, requests, most_s, monkeypatch):
    links, asked = Links(Access(tuple(Server(name, "", 0, 0) for name in "abc"), ""), "a"), []
    for link in links.all.values():
        link.client, link.unheard, link.unlinked = object(), 0, 0

    async def ask(link, *_):
        asked.append(link)
        return ANSWER if asked[1:] else await first_fate(links)

    monkeypatch.setattr(Link, "ask", ask)
    monkeypatch.setattr(Link, "publish", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Link, "subscribe_to", lambda *_: None)
    with asyncio.Runner(loop_factory=lambda: VirtualLoop(0)) as runner:
        asking = Store(links, "a").bus.request("slices.0", b"", 5, at="b", insist=True)
        assert runner.run(asking) == b"slices"
        assert len(asked) == requests and runner.get_loop().time() < most_s
