"""Three data centres that are far apart, and the faults that strike a whole one."""

import contextlib
import itertools
import signal
import time
from functools import partial
from typing import NamedTuple

from tests.faults.delay_line import delay_line
from tests.faults.nemesis import DATACENTER_RECOVERY_S
from tests.faults.network import CHOKE_MBIT_S, RoutedFleet, and_back, capping, ip
from tests.faults.rolling import roll_to_next
from tests.faults.upgrades import ReleasedFleet
from tests.support.cluster import wait_until

DATACENTERS = "dc1", "dc2", "dc3"
ROUND_TRIPS_S = {("dc1", "dc2"): 0.02, ("dc2", "dc3"): 0.04, ("dc1", "dc3"): 0.08}
LOSS = 0.001
SPREAD_ROLLING = "upgrade-datacenters-rolling"
_HEALING_S = 20


class Geography(NamedTuple):
    machines: int = 6
    lost_s: float = 40  # twice as long as `delayed` may last
    mtu: int = 1500


class SpreadFleet(RoutedFleet):
    """Its machines are listed by data centre, which is the order that is hardest to spread."""

    def __init__(self, folder, stack, geography):
        super().__init__(folder, stack, geography.machines)
        self.geography, self._mtu = geography, geography.mtu
        for (one, other), round_trip_s in ROUND_TRIPS_S.items():
            device, table = f"{one}-{other}", f"{one[2:]}{other[2:]}"
            stack.enter_context(delay_line(device, round_trip_s / 2, LOSS))
            ip(f"link set {device} up mtu {geography.mtu} txqueuelen 10000")
            ip(f"route add default dev {device} table {table}")
            for a, b in and_back([*itertools.product(self.within(one), self.within(other))]):
                ip(f"rule add iif {a} to {self._host(b)} table {table}")

    @contextlib.contextmanager
    def narrowing(self, datacenter, mbit_s):
        """Caps each of its two links, both directions together."""
        devices = ["-".join(ends) for ends in ROUND_TRIPS_S if datacenter in ends]
        with capping([("", device) for device in devices], mbit_s):
            yield

    def datacenter_of(self, machine):
        return DATACENTERS[(int(machine[1:]) - 1) * len(DATACENTERS) // len(self.founders)]

    def within(self, datacenter):
        return [each for each in self.founders if self.datacenter_of(each) == datacenter]

    def outside(self, datacenter):
        return [each for each in self.founders if self.datacenter_of(each) != datacenter]

    def _address(self, machine):
        return f"{super()._address(machine)}@{self.datacenter_of(machine)}"


class ReleasedSpreadFleet(ReleasedFleet, SpreadFleet):
    pass


def lose_power(datacenter, n, *, disks_too=False):
    """Nobody is sent a reset, and the supervisors die as well."""
    names, supervisors = _strike(datacenter, n)
    n.fault.hushed += n.addresses("api", names)
    with contextlib.ExitStack() as cables:
        for machine in n.cluster.within(datacenter):
            cables.enter_context(n.cluster.unplugging(machine))
        n.note_crash(names, since=n.fault.began)
        n.kill(*names)
        for supervisor in supervisors:
            supervisor.stop(signal.SIGKILL)
        for name in names:
            if disks_too and n.nodes[name]["data_dir"]:
                n.empty_disk(name)
        n.hold(n.cluster.geography.lost_s)
    n.say(f"power {datacenter} on")
    n.note_return(names)
    for supervisor in supervisors:
        supervisor.launch()


def freeze(datacenter, n):
    names, supervisors = _strike(datacenter, n)
    for supervisor in supervisors:
        supervisor.process.send_signal(signal.SIGSTOP)
    n.freeze(*names)
    n.hold(n.cluster.geography.lost_s)
    n.thaw(*names)
    for supervisor in supervisors:
        supervisor.process.send_signal(signal.SIGCONT)


def cut(datacenter, n, *, outwards=True, inwards=True):
    """Its feeders and clients still reach it."""
    names, _ = _strike(datacenter, n)
    inside, outside = n.cluster.within(datacenter), n.cluster.outside(datacenter)
    paths = [*itertools.product(inside, outside)] if outwards else []
    paths += itertools.product(outside, inside) if inwards else []
    n.fault.cut_off = n.addresses("api", names)
    with n.cluster.dropping(paths):
        n.hold(n.cluster.geography.lost_s)
    n.say("healed")
    n.fault.absent.append((n.fault.began, time.time()))


def choke(datacenter, n):
    _strike(datacenter, n)
    with n.cluster.narrowing(datacenter, CHOKE_MBIT_S):
        time.sleep(n.cluster.geography.lost_s)
        status = n.cluster.status()
    n.say(f"status says {status['problems'] + status['alarms']}")
    n.fault.called_ready = status["ready"]


def cut_link(one, other, n):
    """Both still reach the third."""
    n.note_harm(n.named(datacenter=one) + n.named(datacenter=other))
    paths = and_back([*itertools.product(n.cluster.within(one), n.cluster.within(other))])
    with n.cluster.dropping(paths):
        time.sleep(n.cluster.geography.lost_s)


def cut_all_apart(n):
    """There is no majority anywhere, yet no feeder may be left without a node."""
    pairs = itertools.permutations(n.cluster.founders, 2)
    paths = [pair for pair in pairs if len({*map(n.cluster.datacenter_of, pair)}) > 1]
    n.note_harm(list(n.nodes))
    n.fault.sick.clear()  # which would excuse the loss of what no connection took
    with n.cluster.dropping(paths), n.outage([]):
        n.hold(n.cluster.geography.lost_s / 2)


def heal_machine(n):
    """A machine stays dead until its neighbours have its work."""
    n.cluster.run("machines", "heal", "--after", _HEALING_S)
    names = n.named(machine=(machine := n.nodes[n.one("ingest")]["machine"]))
    n.say(f"kill {machine}")
    n.fault.datacenter = True
    n.note_crash(names)
    (supervisor := n.cluster.ask_last(machine)).stop(signal.SIGKILL)
    n.hold(_HEALING_S)
    n.cluster.wait_ready(DATACENTER_RECOVERY_S)
    n.say(f"ready without {machine}, which now starts again")
    n.cluster.run("machines", "heal", "--after", DATACENTER_RECOVERY_S)
    supervisor.launch()
    wait_until(lambda: len(n.cluster.nodes(machine=machine)) == len(names), DATACENTER_RECOVERY_S)


def upgrade(n):
    n.fault.datacenter = True
    roll_to_next(n)


def _strike(datacenter, n):
    """Its nodes and its supervisors. From now on `status` is asked of another data centre."""
    n.say(f"strike {datacenter}")
    n.note_harm(names := n.named(datacenter=datacenter))
    n.fault.datacenter = True
    return names, [n.cluster.ask_last(machine) for machine in n.cluster.within(datacenter)]


_HARMS = {
    "loses-power": lose_power,
    "freezes": freeze,
    "is-cut-off": cut,
    "cannot-send": partial(cut, inwards=False),
    "cannot-hear": partial(cut, outwards=False),
    "loses-disks": partial(lose_power, disks_too=True),
}
LOSSES = {
    f"{datacenter}-{name}": partial(harm, datacenter)
    for datacenter in DATACENTERS
    for name, harm in _HARMS.items()
} | {"heal-machine": heal_machine}
DATACENTER_FAULTS = {
    **LOSSES,
    SPREAD_ROLLING: upgrade,
    **{f"{each}-is-choked": partial(choke, each) for each in DATACENTERS},
    **{"{}-{}-is-cut".format(*ends): partial(cut_link, *ends) for ends in ROUND_TRIPS_S},
    "datacenters-apart": cut_all_apart,
}
