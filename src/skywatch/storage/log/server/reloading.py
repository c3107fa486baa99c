"""Changes the configuration of a running server, which is in a file with no name."""

import fcntl
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import psutil


def configuration_of(server: psutil.Process) -> dict[str, Any]:
    """Returns the one that it was last given."""
    return msgspec.json.decode(_file_of(server).read_bytes(), type=dict[str, Any])


def reconfigure(server: psutil.Process, change: Callable[[dict[str, Any]], dict[str, Any]]) -> None:
    """It is not disturbed if nothing changes."""
    with _file_of(server).open("r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # its keeper and its supervisor both do this
        before = file.readall()
        if (config := change(msgspec.json.decode(before))) != msgspec.json.decode(before):
            file.seek(0)  # and one write, so that it is whole at all times
            file.write(msgspec.json.encode(config).ljust(len(before)))
            server.send_signal(signal.SIGHUP)


def _file_of(server: psutil.Process) -> Path:
    return Path(f"/proc/{server.pid}/fd") / Path(server.cmdline()[-1]).name
