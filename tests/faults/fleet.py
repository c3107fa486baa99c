"""A cluster whose machines can come and go: a supervisor each, on loopback addresses, with TLS."""

import contextlib
import signal

from skywatch.cluster.planning.ports import free_block
from tests.support.cluster import Cluster, skywatch


class Fleet:
    """Answers as a `Cluster` does, through its oldest machine. Machine mN is at 127.0.0.N."""

    MACHINE = Cluster

    def __init__(self, folder, stack, machines=3):
        self.founders = [f"m{number + 1}" for number in range(machines)]
        self._folder, self._stack, self._port = folder, stack, free_block()
        self._running = {}

    @classmethod
    @contextlib.contextmanager
    def up(cls, folder, receivers, operators, *shape):
        with contextlib.ExitStack() as stack:
            fleet = cls(folder, stack, *shape)
            inputs = "--receivers", receivers, "--operators", operators
            fleet._init(*map(fleet._address, fleet.founders), "--out", folder, *inputs)
            for name in fleet.founders:
                fleet._serve(name)
            fleet.wait_ready()
            yield fleet

    def __getattr__(self, name):
        return getattr(next(iter(self._running.values())), name)

    def start(self, name):
        self._running[self.node(name)["machine"]].start(name)

    def add(self, machine):
        self.run("machines", "add", self._address(machine), "--out", self._folder / machine)
        self._serve(machine)

    def supervisor(self, machine):
        return self._running[machine]

    def forget(self, machine):
        """It runs on, but is asked nothing more."""
        return self._running.pop(machine)

    def ask_last(self, machine):
        """Gives its supervisor."""
        self._running[machine] = self._running.pop(machine)
        return self._running[machine]

    def destroy(self, machine):
        self.forget(machine).stop(signal.SIGKILL)

    def _init(self, *arguments):
        skywatch("init", *arguments)

    def _address(self, machine):
        return f"{machine}={self._host(machine)}:{self._port}"

    def _host(self, machine):
        return f"127.0.0.{machine[1:]}"

    def _wrapper(self, _machine):
        return ()

    def _serve(self, machine):
        serving = self.MACHINE(self._folder / machine, "serve", "--no-restart")
        serving.wrapper = self._wrapper(machine)
        self._running[machine] = self._stack.enter_context(serving)
