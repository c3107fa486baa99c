"""Many machines on one, with capped links: what lateness or a slow machine does to the traffic.

    python -m benchmarks.machines OUT --machines 6 --cap-mbit 80 --fault pause

Each machine is a network namespace, so this needs root, `ip` and `tc`. It runs `bench peak`, and
prints every two seconds what the machines sent each other, then the report and each takeover.
Give `--program` another checkout's `skywatch` to compare releases.
"""

import argparse
import contextlib
import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_PORT = 7400
_LEAD_S = 20


def sh(words):
    return subprocess.run(words.split(), check=True, capture_output=True, text=True).stdout


class Machines:
    """Machine N is at 10.0.N.2. Traffic with the load, at 10.0.N.1, is not capped or counted."""

    def __init__(self, options, stack):
        self.options, self.numbers = options, range(1, options.machines + 1)
        assert ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0, "namespaces need root"
        sh("ip link set lo up")
        sh("sysctl -qw net.ipv4.ip_forward=1")
        for n in self.numbers:
            space = self.space(n)
            sh(f"ip netns add {space}")
            stack.callback(sh, f"ip netns del {space}")
            sh(f"ip link add m{n} up type veth peer name eth0 netns {space}")
            sh(f"ip address add 10.0.{n}.1/24 dev m{n}")
            sh(f"ip -n {space} address add 10.0.{n}.2/24 dev eth0")
            for link in ("lo", "eth0"):
                sh(f"ip -n {space} link set {link} up")
            sh(f"ip -n {space} route add default via 10.0.{n}.1")
            tc = f"tc -n {space}"
            sh(f"{tc} qdisc add dev eth0 root handle 1: htb default 2")
            sh(f"{tc} class add dev eth0 parent 1: classid 1:1 htb rate 10gbit quantum 60000")
            sh(f"{tc} filter add dev eth0 parent 1: u32 match ip dst 10.0.{n}.1 flowid 1:1")
            self.cap(n, options.cap_mbit, "add")

    def space(self, n):
        return f"skywatch-{os.getpid()}-m{n}"

    def cap(self, n, mbit, verb="change"):
        rate = f"htb rate {mbit}mbit burst 64k cburst 64k quantum 60000"
        sh(f"tc -n {self.space(n)} class {verb} dev eth0 parent 1: classid 1:2 {rate}")

    def sent_bytes(self):
        pages = (
            sh(f"tc -n {self.space(n)} -s class show dev eth0 classid 1:2") for n in self.numbers
        )
        return [int(re.search(r"Sent (\d+)", page)[1]) for page in pages]

    def skywatch(self, *words):
        return [self.options.program, *map(str, words)]

    def pinned(self, n):
        cores = self.options.cores
        return ["taskset", "-c", f"{(n - 1) * cores}-{n * cores - 1}"] if cores else []

    def folder(self, n):
        return self.options.out / f"m{n}"

    def serve(self, stack):
        out, changes = self.options.out, self.changes
        subprocess.run(self.skywatch("simulate", "peak", *changes, "--world-only", "--out", out))
        hosts = [f"m{n}=10.0.{n}.2:{_PORT}" for n in self.numbers]
        inputs = "--receivers", out / "receivers.csv", "--operators", out / "operators.geojson"
        init = self.skywatch("init", *hosts, "--out", out, *inputs, "--shards", len(self.numbers))
        subprocess.run(init, check=True, capture_output=True)
        for n in self.numbers:
            log = stack.enter_context((out / f"m{n}.log").open("w"))
            serve = [
                "ip",
                "netns",
                "exec",
                self.space(n),
                *self.pinned(n),
                *self.skywatch("serve", "--dir", f"m{n}"),
            ]
            process = stack.enter_context(subprocess.Popen(serve, cwd=out, stderr=log, stdout=log))
            stack.callback(process.terminate)
        while not self.status().get("ready"):
            time.sleep(2)

    @property
    def changes(self):
        chosen = "other_frames=0", f"duration_s={self.options.seconds}", "quiet_s=30"
        return [f"--set={change}" for change in (*chosen, *self.options.set)]

    def status(self):
        inside = "ip", "netns", "exec", self.space(1)
        command = [*inside, *self.skywatch("status", "--dir", self.folder(1), "--json")]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause(_machines, nodes, seconds):
    """Every scorer."""
    pids = [node["pid"] for node in nodes if node["role"] == "scorer"]
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


def slow_processor(_machines, nodes, seconds):
    """The second machine runs for a third of the time."""
    pids, end = [node["pid"] for node in nodes if node["machine"] == "m2"], time.time() + seconds
    while time.time() < end:
        send(pids, signal.SIGSTOP)
        time.sleep(0.2)
        send(pids, signal.SIGCONT)
        time.sleep(0.1)


def slow_disk(_machines, nodes, seconds):
    """Each sync on the second machine takes 0.3 s. This needs `strace`."""
    calls, syncing = "fsync,fdatasync", ("storage", "keeper", "ingest", "archiver")
    pids = [f"-p{n['pid']}" for n in nodes if n["machine"] == "m2" and n["role"] in syncing]
    slowing = f"--inject={calls}:delay_exit=300000"
    with subprocess.Popen(["strace", "-fqq", "-o/dev/null", f"-e{calls}", slowing, *pids]) as each:
        time.sleep(seconds)
        each.terminate()


def slow_link(machines, _nodes, seconds):
    """The second machine sends 5 Mbit/s to the others."""
    machines.cap(2, 5)
    time.sleep(seconds)
    machines.cap(2, machines.options.cap_mbit)


def unplug(machines, _nodes, seconds):
    """The second machine is cut from everyone, and no sender is told."""
    ends = {"ip": "10.0.2.2 dev m2", f"ip -n {machines.space(2)}": "10.0.2.1 dev eth0"}
    for ip, neighbour in ends.items():
        sh(f"{ip} neighbour replace {neighbour} lladdr 02:00:00:00:00:01 nud permanent")
    time.sleep(seconds)
    for ip, neighbour in ends.items():
        sh(f"{ip} neighbour del {neighbour}")


FAULTS = {each.__name__: each for each in (pause, slow_processor, slow_disk, slow_link, unplug)}


def watch(machines, start, load):
    before, then = machines.sent_bytes(), time.time()
    while load.poll() is None:
        time.sleep(2)
        sent, now = machines.sent_bytes(), time.time()
        rates = [(new - old) / (now - then) / 1e6 for new, old in zip(sent, before, strict=True)]
        before, then = sent, now
        if now > start:
            each = " ".join(f"{rate:4.1f}" for rate in rates)
            print(
                f"{now - start:4.0f} s  {sum(rates):5.1f} MB/s between machines: {each}", flush=True
            )


def print_events(out, start):
    """Each takeover, and each change in which machine is slow, since the load began."""
    events = []
    for path in out.glob("m*/logs/*.log"):
        for line in path.read_text().splitlines():
            if re.search("took over|machine is|loaded a checkpoint", line):
                event = json.loads(line)
                at_s = datetime.fromisoformat(event["timestamp"]).timestamp() - start
                events.append((at_s, event["node"], event["event"]))
    for at_s, node, event in sorted(events):
        if at_s > 0:
            print(f"{at_s:6.1f} s  {node}: {event}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--cap-mbit", type=int, default=1000)
    parser.add_argument("--cores", type=int, help="of its own, for each machine")
    parser.add_argument("--route", default="once")
    parser.add_argument("--seconds", type=int, default=100)
    parser.add_argument("--fault", choices=FAULTS, action="append", default=[])
    parser.add_argument("--fault-s", type=int, default=10)
    parser.add_argument("--gap-s", type=int, default=25, help="after each fault")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("skywatch")))
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        machines = Machines(options, stack)
        machines.serve(stack)
        nodes, start = machines.status()["nodes"], round(time.time() + _LEAD_S)
        bench = machines.skywatch("bench", "peak", *machines.changes, "--out", options.out)
        bench += ["--start", str(start), "--route", options.route]

        def step(name, n):
            inside = ["ip", "netns", "exec", machines.space(n)] if name == "meter" else []
            process = subprocess.Popen(
                [*inside, *bench, "--only", name, "--dir", machines.folder(n)]
            )
            stack.callback(process.terminate)
            return process

        def strike():
            time.sleep(start + 40 - time.time())
            for name in options.fault:
                print(
                    f"{name} from {time.time() - start:.1f} s for {options.fault_s} s", flush=True
                )
                FAULTS[name](machines, nodes, options.fault_s)
                time.sleep(options.gap_s)

        load, meters = step("load", 1), [step("meter", n) for n in machines.numbers]
        threading.Thread(target=strike, daemon=True).start()
        watch(machines, start, load)
        for meter in meters:
            meter.wait()
        subprocess.run([*bench, "--only", "report"])
        print_events(options.out, start)


if __name__ == "__main__":
    main()
