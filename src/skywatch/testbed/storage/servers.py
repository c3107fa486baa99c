"""Three real storage nodes on loopback."""

import asyncio
import pickle
import random
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Final, Self

import psutil

from skywatch.base.children import dying_with_parent
from skywatch.base.errors import SkywatchError
from skywatch.cluster.planning.ports import is_free
from skywatch.storage.log import Access, Server, Store
from skywatch.storage.log.access import Tls
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.gate import trust
from skywatch.storage.log.server.program import find_server
from skywatch.storage.log.server.proof import LOOK_S
from skywatch.storage.log.server.withholding import rejoin
from skywatch.storage.log.server.witness import Witness
from skywatch.testbed.storage.waiting import background

_CLAIMS: Final[list[socket.socket]] = []
_SERVE: Final = """
import asyncio, pickle, sys
from skywatch.storage.log.server.storage import serve
asyncio.run(serve(*pickle.load(sys.stdin.buffer)))
"""


class CheckFailed(SkywatchError):
    """The servers did not do as Skywatch expects."""


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise CheckFailed(complaint)


def free_ports(count: int) -> list[int]:
    """Below those that `up` picks, and those that an outgoing connection could borrow meanwhile."""
    ports = random.SystemRandom().sample(range(2000, 10_000), 1000)
    return list(islice(filter(_claim, ports), count))


def _claim(port: int) -> bool:
    """Keeps tests in other processes off this port, also while its server is down."""
    claim = socket.socket(socket.AF_UNIX)
    _CLAIMS.append(claim)
    try:
        claim.bind(f"\0skywatch-test-port-{port}")
    except OSError:
        return False
    return is_free("127.0.0.1", port)


class Servers:
    def __init__(
        self, folder: Path, machines: str = "abc", tls: Tls | None = None, program: str = ""
    ) -> None:
        self.folder = folder
        self.program = program or find_server()  # of those that are started from now on
        ports = iter(free_ports(2 * len(machines)))
        servers = tuple(Server(name, "127.0.0.1", next(ports), next(ports)) for name in machines)
        self.access = Access(servers, "a password", tls)
        self.keeps_proofs = False  # or else a kill or a stop takes the memory too
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        self.start(*(server.machine for server in self.access.servers))
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def data_dir(self, machine: str) -> Path:
        return self.folder / machine

    def wrapper(self, _machine: str) -> list[str]:
        """A command to run its server under."""
        return []

    def start(self, *machines: str) -> None:
        for machine in machines:
            with (self.folder / f"{machine}.log").open("ab") as output:
                process = subprocess.Popen(
                    [*self.wrapper(machine), sys.executable, "-c", _SERVE],
                    stdin=subprocess.PIPE,
                    stdout=output,
                    stderr=output,
                    preexec_fn=dying_with_parent(),
                )
            assert process.stdin
            with process.stdin:
                access = self.access._replace(listen=self.access.server(machine).host)
                pickle.dump((access, machine, self.data_dir(machine), self.program), process.stdin)
            self.processes[machine] = process

    def trust(self, *machines: str) -> None:
        for machine in machines:
            trust(self.data_dir(machine), self.processes[machine].pid)

    def kill(self, *machines: str) -> None:
        processes = [self.processes.pop(machine) for machine in machines]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self._forget(*machines)

    def stop(self, machine: str) -> None:
        """A clean stop, after which the server no longer has recent records in its Raft log too."""
        process = self.processes.pop(machine)
        process.terminate()
        process.wait()
        self._forget(machine)

    def _forget(self, *machines: str) -> None:
        for server in () if self.keeps_proofs else self.access.servers:
            if server.machine in machines:
                self.witness(server.machine).keep(None)

    def freeze(self, machine: str) -> None:
        self.processes[machine].send_signal(signal.SIGSTOP)

    def thaw(self, machine: str) -> None:
        self.processes[machine].send_signal(signal.SIGCONT)

    def said(self, machine: str, words: str) -> bool:
        return self.times_said(machine, words) > 0

    def times_said(self, machine: str, words: str) -> int:
        return (self.folder / f"{machine}.log").read_text().count(words)

    def witness(self, machine: str) -> Witness:
        return Witness(self.access, machine, Disk(self.data_dir(machine)))

    async def watch(self, machine: str) -> None:
        """The supervisor's looks at its folder, which carry its proof forward."""
        while True:
            self.witness(machine).look()
            await asyncio.sleep(LOOK_S)

    async def rejoin(self, machine: str) -> None:
        """The one job of a keeper that a restart of several servers needs."""
        with suppress(psutil.NoSuchProcess):
            server = psutil.Process(self.processes[machine].pid)
            async for _ in rejoin(self.access, machine, self.data_dir(machine), server):
                pass

    async def healthy(self, timeout_s: float = 120) -> None:
        async with (
            Store.connect(self.access) as store,
            background(*map(self.rejoin, self.processes)),
        ):
            deadline = asyncio.get_running_loop().time() + timeout_s
            while not (health := await store.health()).ok:
                require(asyncio.get_running_loop().time() < deadline, "; ".join(health.problems))
                await asyncio.sleep(0.2)
