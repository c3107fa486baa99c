import socket

import pytest

from skywatch.cluster.planning.ports import is_free, listener


def test_a_name_with_only_an_ipv6_address_is_listened_on(monkeypatch):
    if not is_free("::1", 0):
        pytest.skip("this machine has no IPv6")
    found = socket.getaddrinfo("::1", 0, type=socket.SOCK_STREAM)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
    with listener("only-six.invalid", 0) as listening:
        assert listening.getsockname()[0] == "::1"
