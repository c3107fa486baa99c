import asyncio
import contextlib

import aiohttp
import pytest

from skywatch.live.delivery.posting import Endpoint, exact_url

EMPTY = b"Content-Length: 0\r\n\r\n"


@contextlib.asynccontextmanager
async def answering(answer, target="/"):
    """An endpoint that gives this answer to every request, and each connection's request lines."""
    connections = []

    async def serve(reader, writer):
        connections.append(lines := [])
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            while head := await reader.readuntil(b"{}"):
                lines.append(head.partition(b"\r\n")[0].decode())
                writer.write(answer)

    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        address = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}{target}"
        async with contextlib.aclosing(Endpoint(address)) as endpoint:
            yield endpoint, connections


AFTER_THE_STATUS = {
    "a long header": b"Policy: " + b"x" * 200_000 + b"\r\n" + EMPTY,
    "many headers": b"Set-Cookie: a=b\r\n" * 5000 + EMPTY,
    "a header with no colon": b"Powered by hand\r\n" + EMPTY,
    "two lengths": b"Content-Length: 3\r\n" + EMPTY,
    "a body that is not gzip": b"Content-Encoding: gzip\r\nContent-Length: 3\r\n\r\nabc",
    "an unknown encoding": b"Content-Encoding: br\r\nContent-Length: 3\r\n\r\nabc",
    "broken chunks": b"Transfer-Encoding: chunked\r\n\r\nnot a size\r\n",
    "a body that never ends": b"Content-Length: 9\r\n\r\n",
    "nothing": b"",
}


@pytest.mark.parametrize("interim", [b"", b"HTTP/1.1 103 Early Hints\r\nLink: <a>\r\n\r\n"])
@pytest.mark.parametrize("rest", AFTER_THE_STATUS)
async def test_the_status_line_decides(interim, rest):
    async with answering(interim + b"HTTP/1.1 200 OK\r\n" + AFTER_THE_STATUS[rest]) as (hook, _):
        assert [(await hook.post("{}", {})).status for _ in range(2)] == [200, 200]


async def test_so_does_a_refusals():
    async with answering(b"HTTP/1.1 410 Gone\r\n" + AFTER_THE_STATUS["a long header"]) as (hook, _):
        assert (await hook.post("{}", {})).status == 410


async def test_what_has_no_status_line_is_no_answer():
    async with answering(b"220 mail ready\r\nHTTP/1.1 200 OK\r\n" + EMPTY) as (hook, _):
        with pytest.raises(aiohttp.ClientError):
            await hook.post("{}", {})


async def test_the_address_is_posted_to_as_it_was_given_and_on_one_connection():
    target = "/a/../tower%40ops;v=1?scope=%2falerts%2Frun&sig=a%2Bb+c%3D&x=%7E"
    async with answering(b"HTTP/1.1 204 No Content\r\n\r\n", target) as (hook, connections):
        for _ in range(2):
            await hook.post("{}", {})
    assert connections == [[f"POST {target} HTTP/1.1"] * 2]


def test_only_what_may_not_be_sent_is_escaped():
    url = exact_url("https://me:p%40ss@tårn.example:8443/tårn 1?rate=5%&a=%2F#here")
    assert str(url) == "https://me:p%40ss@xn--trn-ula.example:8443/t%C3%A5rn%201?rate=5%25&a=%2F"
    assert url.password == "p@ss"
