"""What these scripts share: a small cluster run by the checkout's own commands, and its clients.

Exit 1: the bug showed. Exit 0: the promise held. Exit 2: the set-up failed.
KEEP=1 in the environment keeps the temporary folder. Scripts that fake a clock need `cc`.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn

import psutil

SKYWATCH = [sys.executable, "-m", "skywatch"]
WORLD = ["receivers=30", "aircraft=40", "other_frames=0", "twins=0", "routine_faults=false"]
Json = dict[str, Any]

_began = time.monotonic()
_started: list[subprocess.Popen[bytes]] = []


class SetupFailed(Exception):
    pass


def say(text: str) -> None:
    print(f"[{time.monotonic() - _began:5.0f} s] {text}", flush=True)


def main(test: Callable[[Path, bool], list[str]]) -> NoReturn:
    """`test(folder, control)` returns how the promise was broken, if it was."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    control = parser.parse_args().control
    folder = Path(tempfile.mkdtemp(prefix="sw-"))
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(2))
    try:
        broken = test(folder, control)
        for line in broken:
            say(f"BROKEN: {line}")
        say("the bug showed" if broken else "the promise held")
        code = int(bool(broken))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for process in _started:
            kill_tree(process)
        if os.environ.get("KEEP"):
            say(f"kept {folder}")
        else:
            shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)


def run(
    *words: object, check: bool = True, timeout_s: float = 120
) -> subprocess.CompletedProcess[str]:
    command = [*SKYWATCH, *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    if check and done.returncode:
        raise SetupFailed(f"skywatch {words[0]} failed: {done.stderr[-2000:]}")
    return done


def spawn(log: Path, *words: object, env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
    with log.open("ab") as output:
        command, env = [*SKYWATCH, *map(str, words)], os.environ | (env or {})
        process = subprocess.Popen(
            command, stdout=output, stderr=output, env=env, start_new_session=True
        )
    _started.append(process)
    return process


def signal_tree(process: subprocess.Popen[bytes], number: int) -> None:
    if process.poll() is None:
        top = psutil.Process(process.pid)
        for each in [top, *top.children(recursive=True)]:
            with contextlib.suppress(psutil.Error):
                each.send_signal(number)


def kill_tree(process: subprocess.Popen[bytes]) -> None:
    signal_tree(process, signal.SIGKILL)
    process.wait()


def until(condition: Callable[[], object], seconds: float, every_s: float = 1.0) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every_s)
    return True


class World:
    """A small simulated network, with the operator `op1`."""

    def __init__(self, folder: Path, *changes: str) -> None:
        self.folder = folder / "world"
        settings = [*WORLD, "operators=1", "copies=8", *changes]
        self._words = ["simulate", "honest", *(w for s in settings for w in ("--set", s))]
        run(*self._words, "--out", self.folder, "--world-only")
        self.receivers = self.folder / "receivers.csv"
        self.files = [
            "--receivers",
            self.receivers,
            "--operators",
            self.folder / "operators.geojson",
        ]

    def feed(
        self, addresses: list[str], *more: object, env: dict[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        feeds = [word for address in addresses for word in ("--feed", address)]
        out = tempfile.mkdtemp(dir=self.folder)
        return spawn(self.folder / "feed.log", *self._words, "--out", out, *feeds, *more, env=env)


class Host:
    """The folder of `up`, or of one machine's `serve`."""

    def __init__(self, folder: Path, *words: object) -> None:
        self.folder, self._words = folder, (*words, "--dir", folder)
        self.process: subprocess.Popen[bytes]

    def start(self, env: dict[str, str] | None = None) -> None:
        self.process = spawn(self.folder.with_suffix(".log"), *self._words, env=env)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(60)

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run(*words, "--dir", self.folder, check=check)

    def status(self) -> Json:
        return dict(json.loads(self.run("status", "--json", check=False).stdout))

    def is_ready(self, within_s: float) -> bool:
        return until(lambda: self.status()["ready"], within_s, every_s=2)

    def wait_ready(self, within_s: float = 240) -> Json:
        if not self.is_ready(within_s):
            raise SetupFailed(f"not ready: {self.status()['problems']}")
        say("status passes")
        return self.status()

    def node(self, name: str) -> Json:
        return dict(next(node for node in self.status()["nodes"] if node["name"] == name))

    def kill(self, name: str, gently: bool = False) -> Path:
        """End one node. Returns its data folder."""
        node = self.node(name)
        os.kill(node["pid"], signal.SIGTERM if gently else signal.SIGKILL)
        until(lambda: not psutil.pid_exists(node["pid"]), 20, 0.05)
        return Path(node["data_dir"] or "")

    def log(self, name: str) -> str:
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")

    def token(self) -> str:
        return self.run("token", "op1").stdout.strip()

    def open(self, url: str, token: str) -> Any:
        ca = self.folder / "tls" / "ca.pem"
        tls = ssl.create_default_context(cafile=ca) if ca.exists() else None
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        return urllib.request.build_opener(*handlers).open(request, timeout=15)

    def http_status(self, url: str, token: str) -> int:
        try:
            with self.open(url, token) as answer:
                return int(answer.status)
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return 0


def up(folder: Path, world: World, *options: str) -> Host:
    """Not started yet."""
    return Host(folder / "cluster", "up", *world.files, *options)


def fleet(folder: Path, world: World, *options: str) -> list[Host]:
    """Three machines on loopback addresses of their own, not started yet."""
    places = [f"m{n}={loopback(n)}" for n in (1, 2, 3)]
    run("init", *places, "--out", folder, *world.files)
    return [Host(folder / f"m{n}", "serve", *options) for n in (1, 2, 3)]


def loopback(machine: int, _net: int = random.randrange(1, 250)) -> str:
    return f"127.12.{_net}.{machine}:22000"


class Operator:
    """Follows the verdict stream, and notes when (by the true clock) each event came."""

    def __init__(self, host: Host, urls: list[str] | None = None) -> None:
        self.events: list[tuple[float, str, Any]] = []
        arguments = host, urls or host.status()["api"], host.token()
        threading.Thread(target=self._follow, args=arguments, daemon=True).start()

    def since(self, when: float, kind: str = "verdicts") -> list[tuple[float, Json]]:
        found = [
            (at, data) for at, event, data in list(self.events) if event == kind and at >= when
        ]
        return found if kind == "status" else [(at, v) for at, data in found for v in data]

    def wait_for_verdicts(self, within_s: float = 120) -> None:
        began = time.time()
        if not until(lambda: self.since(began), within_s):
            raise SetupFailed("no verdict came")
        say("verdicts are coming")

    def _follow(self, host: Host, urls: list[str], token: str) -> None:
        while True:
            for url in urls:
                with (
                    contextlib.suppress(Exception),
                    host.open(f"{url}/v1/verdicts", token) as lines,
                ):
                    for event, data in _events(lines):
                        self.events.append((time.time(), event, data))
                time.sleep(0.3)


def _events(lines: Iterator[bytes]) -> Iterator[tuple[str, Any]]:
    event = ""
    for line in lines:
        field, _, value = line.decode().partition(":")
        if field == "event":
            event = value.strip()
        elif field == "data":
            yield event, json.loads(value)


def raft_groups(data_dir: Path) -> dict[str, Path]:
    """A storage node's Raft folders, by lane."""
    infos = data_dir.glob("jetstream/*/_js_/S-*/meta.inf")
    return {json.loads(info.read_bytes())["metadata"]["stream"]: info.parent for info in infos}


def lanes(data_dir: Path) -> dict[str, Path]:
    """A storage node's folders of records, by lane."""
    return {lane.name: lane for lane in sorted(data_dir.glob("jetstream/*/streams/*"))}


def flip(path: Path, offset: int, bits: int = 1) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ bits]))


def make_unreadable(path: Path) -> None:
    """It opens, but every read fails with EIO, as on a bad sector: address 0 is never mapped."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


class FakeClocks:
    """Shifts the clocks that one tree of processes sees. The real ones are not touched."""

    def __init__(self, folder: Path, wall_s: float = 0.0) -> None:
        source, library, self._file = (folder / f"clocks.{end}" for end in ("c", "so", "bin"))
        source.write_text(_SHIM)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self._file.write_bytes(bytes(16))
        self.env = {"LD_PRELOAD": str(library), "FAKE_CLOCKS": str(self._file)}
        self.shift(wall_s=wall_s)

    def shift(self, wall_s: float = 0.0, uptime_s: float = 0.0) -> None:
        """From the real clocks. It takes effect at once."""
        with self._file.open("r+b") as file:
            file.write(struct.pack("qq", int(wall_s * 1e9), int(uptime_s * 1e9)))


_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
typedef struct timespec ts;
static long long none[2];
static volatile long long *by = none; /* nanoseconds: the wall clock, and the uptime */
__attribute__((constructor)) static void load(void) {
    int file = open(getenv("FAKE_CLOCKS"), O_RDONLY);
    if (file >= 0) { by = mmap(0, 16, PROT_READ, MAP_SHARED, file, 0); close(file); }
}
static ts moved(clockid_t c, ts t, int sign) {
    int wall = c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE;
    int up = c == CLOCK_MONOTONIC || c == CLOCK_MONOTONIC_COARSE || c == CLOCK_MONOTONIC_RAW
        || c == CLOCK_BOOTTIME;
    if (!(wall || up) || t.tv_sec > 4000000000LL) return t;
    long long ns = t.tv_sec * 1000000000LL + t.tv_nsec + sign * by[up];
    return (ts){ns / 1000000000LL, ns % 1000000000LL};
}
int clock_gettime(clockid_t c, ts *t) {
    REAL(clock_gettime); int failed = real(c, t); if (!failed) *t = moved(c, *t, 1); return failed;
}
time_t time(time_t *out) { ts t; clock_gettime(CLOCK_REALTIME, &t); if (out) *out = t.tv_sec; return t.tv_sec; }
/* Deadlines go back to the real clocks. */
int clock_nanosleep(clockid_t c, int flags, const ts *t, ts *left) {
    REAL(clock_nanosleep); ts u = flags ? moved(c, *t, -1) : *t; return real(c, flags, &u, left);
}
int sem_clockwait(sem_t *s, clockid_t c, const ts *t) {
    REAL(sem_clockwait); ts u = moved(c, *t, -1); return real(s, c, &u);
}
int pthread_cond_timedwait(pthread_cond_t *v, pthread_mutex_t *m, const ts *t) {
    clockid_t c = t->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    ts u = moved(c, *t, -1); return pthread_cond_clockwait(v, m, c, &u);
}
"""
