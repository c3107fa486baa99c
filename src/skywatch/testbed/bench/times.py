"""Reads Linux's counts of where a process and a machine have spent their time."""

import contextlib
from pathlib import Path
from typing import NamedTuple

import psutil


class ProcessTimes(NamedTuple):
    """Seconds since it started."""

    cpu_s: float = 0.0
    kernel_s: float = 0.0  # the part of that in Linux: sockets, files and fresh pages
    main_thread_s: float = 0.0  # the part of that on the thread which runs the event loop
    queued_s: float = 0.0  # its threads were ready, and had no core


class MachineTimes(NamedTuple):
    """Seconds since it booted, summed over some of its cores."""

    computing_s: float
    kernel_s: float
    network_s: float  # in interrupts
    disk_s: float  # idle, while a thread was blocked on a disk
    stolen_s: float  # by the host of a virtual machine
    idle_s: float


def process_times(process: psutil.Process) -> ProcessTimes:
    main_thread_s = queued_s = 0.0
    for thread in Path(f"/proc/{process.pid}/task").glob("*"):
        with contextlib.suppress(OSError):  # it has just ended
            ran_ns, queued_ns, _ = map(int, (thread / "schedstat").read_text().split())
            main_thread_s += ran_ns / 1e9 * (thread.name == str(process.pid))
            queued_s += queued_ns / 1e9
    user_s, kernel_s = process.cpu_times()[:2]
    return ProcessTimes(user_s + kernel_s, kernel_s, main_thread_s, queued_s)


def machine_times(cores: list[int]) -> MachineTimes:
    every = psutil.cpu_times(percpu=True)
    rows = [
        (t.user + t.nice, t.system, t.irq + t.softirq, t.iowait, t.steal, t.idle)
        for t in (every[core] for core in cores)
    ]
    return MachineTimes(*map(sum, zip(*rows, strict=True)))
