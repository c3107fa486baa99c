"""Partitions and slow links, between network namespaces. These need root, `ip` and `tc`."""

import contextlib
import ctypes
import itertools
import os
import shutil
import subprocess
import time
from functools import partial
from pathlib import Path

from tests.faults.fleet import Fleet

CUT_S = 20
CHOKE_S = 25
CHOKE_MBIT_S = 1
FEED_CHOKE_MBIT_S = 0.004
"""For each feeder, which is about a third of what it needs."""
_CLONE_NEWNET = 0x40000000
_ROUTING = {"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"}


def why_no_namespaces():
    """None if this process can make them, and delay lines between them."""
    if not (shutil.which("ip") and Path("/dev/net/tun").exists()):
        return "partitions need iproute2 and /dev/net/tun"
    if subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode:
        return "partitions need root, to make network namespaces"
    return None


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


def _ip_at_once(lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def _tc(words):
    subprocess.run(["tc", *words.split()], check=True)


@contextlib.contextmanager
def capping(ends, mbit_s):
    """Each end is the option that names its namespace, and a device."""
    bucket = f"tbf rate {mbit_s}mbit burst 32kbit latency 1500ms"
    for where, link in ends:
        _tc(f"{where} qdisc add dev {link} root {bucket}")
    yield
    for where, link in ends:
        _tc(f"{where} qdisc del dev {link} root")


def _space(machine):
    return f"skywatch-{os.getpid()}-{machine}"


class RoutedFleet(Fleet):
    """The rig leaves the host's network, and routes between the machines. It always reaches all."""

    _mtu = 1500

    def __init__(self, folder, stack, machines=3):
        assert ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0, "partitions need root"
        ip("link set lo up")
        for name, value in _ROUTING.items():
            Path("/proc/sys/net/ipv4", name).write_text(value)
        super().__init__(folder, stack, machines)

    @contextlib.contextmanager
    def dropping(self, paths):
        """Each path is a sender and a receiver. Neither is told."""
        rules = [f"from {self._host(a)} to {self._host(b)} blackhole" for a, b in paths]
        _ip_at_once(f"rule add {rule}" for rule in rules)
        yield
        _ip_at_once(f"rule del {rule}" for rule in rules)

    @contextlib.contextmanager
    def unplugging(self, machine):
        """Nothing reaches it or leaves it, and no sender is told: frames go to a wrong address."""
        ends = [
            ("", f"{self._host(machine)} dev {machine}"),
            (f"-n {_space(machine)}", f"{self._router(machine)} dev eth0"),
        ]
        for where, neighbour in ends:
            ip(f"{where} neighbour replace {neighbour} lladdr 02:00:00:00:00:01 nud permanent")
        yield
        for where, neighbour in ends:
            ip(f"{where} neighbour del {neighbour}")

    @contextlib.contextmanager
    def barring(self, address):
        """What is sent to this one port is lost on its way, and no sender is told."""
        host, port = address.split(":")
        ip("link add nowhere up type veth peer name nowhere-else")
        ip("link set nowhere-else up")
        ip("link set nowhere arp off address 02:00:00:00:00:01")
        ip("route add default dev nowhere table 99")
        ip(f"rule add {(rule := f'to {host} ipproto tcp dport {port} table 99')}")
        yield
        ip(f"rule del {rule}")
        ip("link del nowhere")

    @contextlib.contextmanager
    def choking(self, machine, mbit_s, remote, port=None):
        """Caps all that the machine sends and receives, its feeders and clients included.

        Unless `remote`, the queue towards it is in the feeders' own kernel, as on a full uplink.
        A remote queue may be for one `port` alone.
        """
        inside = f"-n {_space(machine)}"
        if remote:
            ip(f"{inside} link add ifb0 up type ifb")
            _tc(f"{inside} qdisc add dev eth0 ingress")
            match = f"ip dport {port} 0xffff" if port else "u32 0 0"
            redirect = f"u32 match {match} action mirred egress redirect dev ifb0"
            _tc(f"{inside} filter add dev eth0 ingress {redirect}")
        ends = [(inside, "ifb0") if remote else ("", machine), (inside, "eth0")]
        with capping(ends[:1] if port else ends, mbit_s):
            yield
        if remote:
            _tc(f"{inside} qdisc del dev eth0 ingress")
            ip(f"{inside} link del ifb0")

    def _host(self, machine):
        return f"10.0.{machine[1:]}.2"

    def _router(self, machine):
        return f"10.0.{machine[1:]}.1"

    def _wrapper(self, machine):
        space, router = _space(machine), self._router(machine)
        ip(f"netns add {space}")
        self._stack.callback(ip, f"netns del {space}")
        mtu = f"mtu {self._mtu}"
        ip(f"link add {machine} up {mtu} type veth peer name eth0 {mtu} netns {space}")
        ip(f"address add {router}/24 dev {machine}")
        ip(f"-n {space} address add {self._host(machine)}/24 dev eth0")
        for link in ("lo", "eth0"):
            ip(f"-n {space} link set {link} up")
        ip(f"-n {space} route add default via {router}")
        return "ip", "netns", "exec", space


def cut(choose, n):
    with _dropping(n, paths := choose(n)):
        n.hold(CUT_S)
    if len(alone := _on_every(paths)) == 1:
        n.fault.cut_off = n.addresses("api", names := n.named(machine=alone[0]))
        if n.addresses("feed", names):
            n.fault.absent.append((n.fault.began, time.time()))


def unplug(n, power_loss=False):
    """From its feeders and clients too. With its power gone, it sends them no reset."""
    names = n.named(machine=(machine := n.nodes[n.one("ingest")]["machine"]))
    n.say(f"unplug {machine}")
    n.note_harm(names)
    n.fault.hushed += n.addresses("api", names)
    with n.cluster.unplugging(machine):
        if power_loss:
            n.kill(*names)
        time.sleep(CUT_S)
    n.fault.absent.append((n.fault.began, time.time()))
    if power_loss:
        n.start(*names)


def cut_feeders(n):
    """The node still reaches its peers, so only its feeders' silence shows the cut."""
    n.note_harm(names := [n.one("ingest")])
    n.say(f"bar the feeders of {names[0]}")
    with n.cluster.barring(*n.addresses("feed", names)):
        time.sleep(CUT_S)


def choke_feed_port(n):
    """The node's log keeps up, so only its feeders' lag shows the queue."""
    n.note_harm(names := [n.one("ingest")])
    node, (address,) = n.nodes[names[0]], n.addresses("feed", names)
    mbit_s = FEED_CHOKE_MBIT_S * node["facts"]["feeders"]
    n.say(f"hold the feeders of {names[0]} to {mbit_s:.2f} Mbit/s")
    with n.cluster.choking(node["machine"], mbit_s, True, address.split(":")[1]):
        time.sleep(CHOKE_S)


def flap(n):
    paths = both_ways("ingest", n)
    for _ in range(5):
        with _dropping(n, paths):
            time.sleep(n.rng.uniform(0.3, 3))
        time.sleep(n.rng.uniform(0.3, 3))


def all_apart(n):
    with _dropping(n, [*itertools.permutations(_machines(n), 2)]), n.outage([]):
        n.hold(CUT_S)


def choke(n, remote=False):
    machine = n.nodes[n.one("ingest")]["machine"]
    n.say(f"hold {machine} to {CHOKE_MBIT_S} Mbit/s")
    n.note_harm(n.named(machine=machine))
    with n.cluster.choking(machine, CHOKE_MBIT_S, remote):
        n.hold(CHOKE_S)


def outwards(role, n):
    alone = n.nodes[n.one(role)]["machine"]
    return [(alone, other) for other in _machines(n) if other != alone]


def inwards(role, n):
    return [path[::-1] for path in outwards(role, n)]


def both_ways(role, n):
    return and_back(outwards(role, n))


def one_link(n):
    return and_back([n.rng.choice(outwards("scorer", n))])


def and_back(paths):
    return paths + [path[::-1] for path in paths]


def _machines(n):
    return sorted({node["machine"] for node in n.nodes.values()})


def _dropping(n, paths):
    n.say(f"drop {', '.join(map(' to '.join, paths))}")
    for machine in _on_every(paths) or _machines(n):
        n.note_harm(n.named(machine=machine))
    return n.cluster.dropping(paths)


def _on_every(paths):
    return sorted(set.intersection(*map(set, paths)))


NETWORK_FAULTS = {
    "cut-ingest-machine": partial(cut, partial(both_ways, "ingest")),
    "cut-dispatcher-machine": partial(cut, partial(both_ways, "dispatcher")),
    "cut-gateway-machine": partial(cut, partial(both_ways, "gateway")),
    "unplug-machine": unplug,
    "silent-power-loss": partial(unplug, power_loss=True),
    "cannot-send": partial(cut, partial(outwards, "scorer")),
    "cannot-hear": partial(cut, partial(inwards, "gateway")),
    "cut-link": partial(cut, one_link),
    "cut-feeders": cut_feeders,
    "flap": flap,
    "all-apart": all_apart,
    "choke-machine": choke,
    "choke-link": partial(choke, remote=True),
    "choke-feed-port": choke_feed_port,
}
