import contextlib
import socket
import time

import numpy as np
import pytest

from tests.faults.tracing import TracedLinks
from tests.live.ingest.test_farewells import cut
from tests.support.cluster import uuid_of


@pytest.mark.parametrize("size", [100, 30_000], ids=["in its kernel", "in its own buffer too"])
def test_a_feeder_knows_its_first_write_that_never_reached_the_server(size):
    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as stack:
        links = TracedLinks({0: uuid_of("r0")}, [f"127.0.0.1:{server.getsockname()[1]}"])
        while not links.connected:
            links.wait(0.01)
        accepted = stack.enter_context(server.accept()[0])

        def write(size):
            links.write_all(np.zeros(1, np.int32), np.zeros(size, np.uint8), np.array([0, size]))
            written = time.time()
            time.sleep(0.3)
            return written

        delivered = write(100)
        with cut(accepted):
            first_lost, _ = write(100), write(size)
            links.write(0, b"a heartbeat")
            links.close()

    assert delivered < links.connections[0].unacknowledged_since <= first_lost
