import socket
import time

import pytest

from skywatch_feed import network


@pytest.mark.parametrize("lookup_s", [0.0, network.CONNECT_S + 0.5])
async def test_a_name_connects_though_its_first_address_is_silent(monkeypatch, lookup_s):
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),  # so that it answers no further SYN
        socket.create_server(("127.0.0.1", 0)) as working,
    ):

        def look_up(*_arguments, **_options):
            time.sleep(lookup_s)
            kind = socket.AF_INET, socket.SOCK_STREAM, 0, ""
            return [(*kind, each.getsockname()) for each in (full, working)]

        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        async with network.connection(network.Address("nodes.invalid", 1), None) as (_, writer):
            assert writer.get_extra_info("peername") == working.getsockname()
