"""Every fault that can be made on one machine. Each takes a `Nemesis`, harms, and repairs."""

import contextlib
import multiprocessing
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from skywatch.testbed.bench.faults import ration
from tests.faults.feeders import flood
from tests.faults.operators import authority_of, resume_alerts
from tests.faults.starving import halve_cores

ROLES = "storage keeper ingest scorer calibrator learner dispatcher gateway archiver".split()  # noqa: SIM905
DOWN_S = 12  # longer than an election
FROZEN_S = 15
SLOW_S = 60
SETTLING_S = 10  # after which a cluster that has just started takes its usual processor time
RESTARTING_S = 200


def crash(choose, n, seconds=DOWN_S):
    n.kill(*(names := choose(n)))
    n.hold(seconds)
    n.start(*names)


def bounce(choose, n):
    """Back before anyone has noticed."""
    n.kill(*(names := choose(n)))
    n.start(*names)


def freeze(choose, n, seconds=FROZEN_S):
    n.freeze(*(names := choose(n)))
    n.hold(seconds)
    n.thaw(*names)


def stutter(choose, n):
    """Freezes of about the length at which a standby takes over."""
    names = choose(n)
    for _ in range(8):
        n.freeze(*names)
        time.sleep(n.rng.uniform(0.5, 3))
        n.thaw(*names)
        time.sleep(n.rng.uniform(0.1, 2))


def one(role):
    return lambda n: [n.one(role)]


def every(role):
    return lambda n: n.named(role=role)


def machine(n):
    return n.machines()[0]


def crowded_machine(n):
    """The one with the most feeders."""
    ingests = (n.nodes[name] for name in n.named(role="ingest"))
    return n.named(machine=max(ingests, key=lambda node: node["facts"]["feeders"])["machine"])


def machine_of(role):
    return lambda n: n.named(machine=n.nodes[n.one(role)]["machine"])


def two_machines(n):
    return [name for names in n.machines()[:2] for name in names]


def two_replicas(n):
    return n.rng.sample(n.named(role="storage"), 2)


def everything(n):
    return list(n.nodes)


def crash_majority(choose, n):
    n.kill(*(names := choose(n)))
    with n.outage(names):
        n.hold(20)
    n.start(*names)


def freeze_majority(choose, n):
    n.freeze(*(names := choose(n)))
    with n.outage(names):
        n.hold(20)
    n.thaw(*names)


def crash_in_an_outage(n):
    """The ingest nodes die while they hold receptions that they could not record."""
    n.kill(*(names := two_replicas(n)))
    time.sleep(n.rng.uniform(1.5, 5))
    n.kill(*(ingests := n.named(role="ingest")))
    n.hold(5)
    n.start(*names, *ingests)


def crash_supervisor(n):
    n.kill_supervisor()
    n.hold(3)
    n.cluster.launch()


def rolling_restart(n):
    for names in n.machines():
        n.kill(*names, how=signal.SIGTERM)
        n.start(*names)
        n.settle()


def empty_disks(choose, n):
    n.kill(*(names := choose(n)))
    for name in _with_disks(n, names):
        n.empty_disk(name)
    n.hold(3)
    n.start(*names)


def old_disks(choose, n):
    names = choose(n)
    _copy_disks(n, names)
    n.kill(*names)
    for name in _with_disks(n, names):
        n.put_back_copy(name)
    n.start(*names)


def damaged_disks(choose, how, n):
    """Then another replica goes, so that reads have to use the one that was damaged."""
    n.kill(*(names := choose(n)))
    for name in _with_disks(n, names):
        n.damage(name, how, count=6)
    n.start(*names)
    n.settle()
    crash(lambda n: [n.rng.choice(sorted({*n.named(role="storage")} - {*names}))], n)


def two_damaged_replicas(n):
    """Of one lane. Once they are mended, the replica that they were mended from is emptied."""
    *damaged, whole = n.rng.sample(n.named(role="storage"), 3)
    n.kill(*damaged)
    disk = n.disk(damaged[0])
    blocks = (path.relative_to(disk) for path in disk.glob("*/*/streams/*/msgs/*.blk"))
    shared = [block for block in blocks if (n.disk(damaged[1]) / block).exists()]
    block = max(shared, key=lambda block: (disk / block).stat().st_size)
    for name in damaged:
        n.damage_file(name, block, flip_a_bit)
    n.start(*damaged)
    n.settle()
    empty_disks(lambda _: [whole], n)


def harm_writing_archivers(harm, n):
    """Three times, whichever is the first to have a file of a new segment."""
    archivers = n.named(role="archiver")

    def files():
        return {(each, path) for each in archivers for path in n.disk(each).glob("incoming/*/*")}

    for _ in range(3):
        deadline, before = time.time() + 150, files()
        while not (new := files() - before):
            assert time.time() < deadline, "no archiver wrote anything"
            time.sleep(0.002)
        harm(lambda _, new=new: [min(new)[0]], n)
        n.settle()


def keep_restarting(choose, n):
    """For longer than the archive may fall behind, and never as long apart as two segments."""
    deadline = time.time() + RESTARTING_S
    while time.time() < deadline:
        bounce(choose, n)
        time.sleep(n.rng.uniform(10, 20))


def slow_down(choose, n):
    n.throttle(choose(n), 1 / 3, SLOW_S)


def overload(n):
    time.sleep(SETTLING_S)
    n.overload(2, SLOW_S)


def overload_shards(n):
    """With several shards, which fall behind at different speeds."""
    n.cluster.run("reshard", 3)
    n.settle()
    overload(n)


def choke_feeders(n):
    """Every feed falls further and further behind, and then catches up."""
    n.note_harm(list(n.nodes))
    ration(_feeders(), 4, SLOW_S)


def overload_with_feeders(n):
    """As on one machine with half the cores that it needs. It takes a world that fills two."""
    n.cluster.run("reshard", 3)
    n.settle()
    time.sleep(SETTLING_S)
    n.note_harm(list(n.nodes))
    n.fault.hushed += n.status["api"]
    needed, given = halve_cores([node["pid"] for node in n.nodes.values()] + _feeders(), SLOW_S)
    n.say(f"needed {needed:.2f} cores, and had {given}")


def stop_idlest_ingest(n):
    """With loyal feeders, it has none."""
    name = min(n.named(role="ingest"), key=lambda name: n.nodes[name]["facts"]["feeders"])
    n.kill(name, how=signal.SIGTERM)
    n.hold(20)
    n.start(name)


def freeze_after_a_restart(n):
    """The feeders should have moved back by then."""
    restarted, other = n.rng.sample(n.named(role="ingest"), 2)
    bounce(lambda _: [restarted], n)
    n.settle()
    time.sleep(20)
    n.fault.sick.clear()
    freeze(lambda _: [other], n)


def resume_on_a_restarted_gateway(n):
    time.sleep(15)  # for some alerts
    n.kill(name := n.one("gateway"))
    (url,), authority = n.addresses("api", [name]), authority_of(n.cluster.folder)
    with ThreadPoolExecutor(1) as thread:
        resumed = thread.submit(resume_alerts, n.folder, url, authority)
        n.start(name)
    resumed.result()


def flip_a_bit(data, rng):
    data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return data


def cut_short(data, rng):
    return data[: rng.randrange(len(data))]


def forgetful_majority(spoil, n):
    """A and B hold writes that C missed. B forgets them, and B and C come back before A.

    JetStream alone loses those writes if B has an old disk.
    """
    a, b, c = n.rng.sample(n.named(role="storage"), 3)
    _copy_disks(n, [b])
    n.kill(c)
    n.hold(15)
    n.kill(a, b)
    spoil(n, b)
    n.start(b, c)
    n.hold(25)
    n.start(a)


def freeze_then_crash(choose, n):
    n.freeze(*(names := choose(n)))
    n.hold(6)
    n.kill(*names)
    n.start(*names)


def harm_while_spreading(harm, n):
    """The feeders herd onto one ingest node, and a node is harmed while they are being sent on."""
    ingests = n.named(role="ingest")
    crash(lambda _: n.rng.sample(ingests, len(ingests) - 1), n)
    n.settle()
    time.sleep(n.rng.uniform(4, 7))
    harm(one("ingest"), n)


def crash_scorer_in_a_stall(n):
    """Its standby has to repeat the ticks that passed a log over, and carry on from them."""
    scorer = n.one("scorer")
    n.freeze(ingest := n.one("ingest"))
    time.sleep(n.rng.uniform(1, 5))
    crash(lambda _: [scorer], n)
    n.thaw(ingest)


def overlap(n):
    """A second fault strikes while the cluster is dealing with the first."""
    first = machine(n)
    others = [name for name in n.nodes if name not in first and n.nodes[name]["role"] != "storage"]
    second = n.rng.sample(others, 3)
    n.freeze(*first)
    time.sleep(n.rng.uniform(0.5, 4))
    n.kill(*second)
    n.hold(8)
    n.start(*second)
    time.sleep(n.rng.uniform(0, 4))
    n.thaw(*first)


def one_after_another(n):
    """A second machine dies before the first has caught up."""
    first, second, _ = n.machines()
    crash(lambda _: first, n)
    time.sleep(n.rng.uniform(0, 5))
    crash(lambda _: second, n)


def stalled_clients(n):
    """Feeders that never speak, and operators that never read."""
    n.fault.harmless = True
    token = n.cluster.token("op1")
    request = f"GET /v1/verdicts HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        for address in n.status["feed"] * 100:
            stack.enter_context(_connect(address))
        for url in n.status["api"] * 100:
            stack.enter_context(_connect(url.split("//")[1])).sendall(request.encode())
        time.sleep(50)


def flood_every_feed(n):
    n.fault.harmless = True
    with ThreadPoolExecutor() as threads:
        list(threads.map(partial(flood, seconds=30), n.status["feed"]))


def _feeders():
    return [each.pid for each in multiprocessing.active_children() if each.name == "run_feeders"]


def _connect(address):
    host, port = address.rsplit(":", 1)
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect((host, int(port)))
    return connection


def _with_disks(n, names):
    return [name for name in names if n.nodes[name]["data_dir"]]


def _copy_disks(n, names):
    """Then the cluster runs on, so that the copies grow old."""
    n.kill(*names)
    for name in _with_disks(n, names):
        n.copy_disk(name)
    n.start(*names)
    n.settle()
    time.sleep(10)
    n.survey()


FAULTS = {
    **{f"crash-{role}": partial(crash, one(role)) for role in ROLES},
    **{f"freeze-{role}": partial(freeze, one(role)) for role in ROLES},
    **{f"crash-every-{role}": partial(crash, every(role)) for role in ROLES[2:]},
    "crash-machine": partial(crash, machine_of("scorer")),
    "crash-ingest-machine": partial(crash, machine_of("ingest")),
    "freeze-machine": partial(freeze, machine_of("scorer")),
    "freeze-ingest-machine": partial(freeze, machine_of("ingest")),
    "freeze-crowded-machine": partial(freeze, crowded_machine),
    "long-freeze-machine": partial(freeze, crowded_machine, seconds=75),
    "freeze-everything": partial(freeze, everything),
    "bounce-machine": partial(bounce, machine),
    "stutter-machine": partial(stutter, machine),
    "stutter-scorer": partial(stutter, one("scorer")),
    "stutter-ingest": partial(stutter, one("ingest")),
    "stutter-dispatcher": partial(stutter, one("dispatcher")),
    "freeze-then-crash-machine": partial(freeze_then_crash, machine),
    "crash-two-replicas": partial(crash_majority, two_replicas),
    "freeze-two-replicas": partial(freeze_majority, two_replicas),
    "crash-two-machines": partial(crash_majority, two_machines),
    "crash-in-an-outage": crash_in_an_outage,
    "crash-everything": partial(bounce, everything),
    "crash-supervisor": crash_supervisor,
    "rolling-restart": rolling_restart,
    "empty-replica": partial(empty_disks, one("storage")),
    "empty-archive": partial(empty_disks, one("archiver")),
    "empty-machine": partial(empty_disks, machine),
    "old-replica": partial(old_disks, one("storage")),
    "old-machine": partial(old_disks, machine),
    "flipped-replica": partial(damaged_disks, one("storage"), flip_a_bit),
    "truncated-replica": partial(damaged_disks, one("storage"), cut_short),
    "flipped-machine": partial(damaged_disks, machine, flip_a_bit),
    "truncated-machine": partial(damaged_disks, machine, cut_short),
    "two-damaged-replicas": two_damaged_replicas,
    "crash-writing-archiver": partial(harm_writing_archivers, crash),
    "freeze-writing-archiver": partial(harm_writing_archivers, partial(freeze, seconds=25)),
    "keep-restarting-archivers": partial(keep_restarting, every("archiver")),
    "keep-restarting-everything": partial(keep_restarting, everything),
    "slow-machine": partial(slow_down, machine_of("scorer")),
    "overload": overload,
    "overload-shards": overload_shards,
    "overload-with-feeders": overload_with_feeders,
    "choke-feeders": choke_feeders,
    "stop-idlest-ingest": stop_idlest_ingest,
    "freeze-after-a-restart": freeze_after_a_restart,
    "resume-on-a-restarted-gateway": resume_on_a_restarted_gateway,
    "old-majority": partial(forgetful_majority, lambda n, name: n.put_back_copy(name)),
    "empty-majority": partial(forgetful_majority, lambda n, name: n.empty_disk(name)),
    "crash-while-spreading": partial(harm_while_spreading, crash),
    "freeze-while-spreading": partial(harm_while_spreading, freeze),
    "crash-scorer-in-a-stall": crash_scorer_in_a_stall,
    "overlap": overlap,
    "one-after-another": one_after_another,
    "stalled-clients": stalled_clients,
    "flood": flood_every_feed,
}
