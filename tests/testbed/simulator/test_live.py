import contextlib
import selectors
import socket
import threading

import numpy as np
import pytest

from skywatch.base.errors import SkywatchError
from skywatch.core.intake import beast
from skywatch.testbed.simulator.links import Links
from skywatch.testbed.simulator.live import feed
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation

SMALL = Scenario(receivers=8, aircraft=30, duration_s=3, other_frames=1, routine_faults=False)


class Server(threading.Thread):
    """Keeps what each connection sends."""

    def __init__(self):
        super().__init__(daemon=True)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.streams = []
        self.crashed, self.finishing = threading.Event(), threading.Event()
        self.start()

    def run(self):
        with selectors.DefaultSelector() as selector:
            selector.register(self.listener, selectors.EVENT_READ)
            while not self.crashed.is_set():
                if self.finishing.is_set() and len(selector.get_map()) == 1:
                    break
                for key, _ in selector.select(0.02):
                    if key.data is None:
                        self.streams.append(bytearray())
                        sock = self.listener.accept()[0]
                        selector.register(sock, selectors.EVENT_READ, self.streams[-1])
                    elif data := key.fileobj.recv(65536):
                        key.data.extend(data)
                    else:
                        selector.unregister(key.fileobj).fileobj.close()
            for key in selector.get_map().values():
                key.fileobj.close()

    def frames(self):
        """By UUID, once the feeders have hung up."""
        self.finishing.set()
        self.join()
        named = (beast.find_uuid(bytes(stream)) for stream in self.streams)
        parsed = {uuid: beast.parse(rest)[0] for uuid, rest in named}
        return {uuid: frames[frames["length"] > 2] for uuid, frames in parsed.items()}


def contents(frames):
    return [(f["clock"], f["signal"], bytes(f["data"][: f["length"]])) for f in frames]


def test_each_receiver_sends_its_own_frames_on_its_own_connection_and_none_early():
    servers, simulation = [Server(), Server()], Simulation(SMALL)
    fed = list(feed(simulation, [server.address for server in servers]))
    frames = np.concatenate([item.second.frames for item in fed])
    received = servers[0].frames() | servers[1].frames()

    assert [len(server.streams) for server in servers] == [4, 4]
    assert len(frames) > 200
    for row, uuid in enumerate(simulation.uuids):
        assert contents(received[uuid]) == contents(frames[frames["receiver"] == row])
    assert np.concatenate([item.late_s for item in fed]).min() >= 0


def test_feeders_move_to_another_address_and_report_what_they_wrote_there():
    doomed, survivor, simulation = Server(), Server(), Simulation(SMALL)
    fed = []
    for item in feed(simulation, [doomed.address, survivor.address]):
        fed.append(item)
        doomed.crashed.set()
        doomed.join()
    frames = np.concatenate([item.second.frames for item in fed])
    numbers = np.concatenate([item.connection for item in fed])
    received = survivor.frames()

    assert sorted(received) == sorted(simulation.uuids)
    for number, connection in enumerate(fed[-1].connections):
        if connection.address == survivor.address:
            uuid = simulation.uuids[connection.receiver]
            assert contents(received[uuid]) == contents(frames[numbers == number])


def test_a_server_that_stops_reading_is_dropped():
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        links = Links({0: "0" * 36}, [f"127.0.0.1:{deaf.getsockname()[1]}"])
        with contextlib.closing(links):
            while len(links.connections) < 2:
                links.write(0, bytes(1 << 18))
                links.wait(0.01)

    stuck = links.connections[0]
    assert stuck.closed - stuck.stuck_since > 1


def test_an_address_without_a_port_is_refused():
    with pytest.raises(SkywatchError, match="host:port"):
        next(feed(Simulation(SMALL), ["localhost"]))
