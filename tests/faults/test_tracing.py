import contextlib
import socket
import time
from pathlib import Path

import duckdb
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


@pytest.mark.parametrize(
    ("blocked_by", "filled", "is_excused"),
    [(110, 120, True), (110, 149, True), (110, 151, False), (135, 140, False), (80, 90, False)],
)
def test_a_full_socket_is_excused_until_20_s_after_the_fault_that_blocked_it(
    blocked_by, filled, is_excused
):
    db = duckdb.connect()
    db.execute(f"""
        create table faults as select 100.0 as began, 130.0 as ended, ['a'] as sick;
        create table addresses as select 'a' as address, 1 as bit;
        create table crashes (address text, time double, repaired double);
        create table connections as select 0 as part, 0 as number, 'a' as address, 0.0 as opened,
            200.0::double as closed, {filled}::double as stuck_since,
            {blocked_by}::double as unacknowledged_since
    """)
    statements = Path(__file__).with_name("whole.sql").read_text().split(";\n")
    db.execute(next(each for each in statements if "create table links" in each))

    assert db.execute("select unsafe = stuck from links").fetchall() == [(is_excused,)]
