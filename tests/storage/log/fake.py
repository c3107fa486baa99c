"""The production logs, writers, readers and duties on a simulated cluster, from one seed.

    async def scenario(world):
        node = world.spawn("a", role)  # runs `await role(store)` on machine "a"
        await world.torment([node], 60)  # random faults, all repaired at the end
        assert world.entries("alerts") == ...

    simulate(scenario, seed)

Time is virtual: read it from `asyncio.get_running_loop().time()`. Only the servers are faked, with
the behaviour that JetStream shows: elections of 4-9 s, writes that land after their timeout, and
replicas that are stale or damaged. With no faults, `World(0).store("a")` works on any event loop.

With `spread`, each of the three machines stands for a data centre, and they are far apart.
"""

import asyncio
import random
import re
from contextlib import asynccontextmanager
from contextvars import Context
from functools import partial
from itertools import permutations

from skywatch.storage.log import Bus, Health, Inbox, Ledger, Log, Message
from skywatch.storage.log.jetstream.placement import Group, next_move
from skywatch.storage.log.lane import Lane
from skywatch.storage.log.records import decode
from tests.storage.log.virtual import Process, VirtualLoop, wait

MACHINES = "abc"
ROUND_TRIPS_S = {"ab": 0.02, "bc": 0.04, "ac": 0.08}
LOSS, RESEND_S = 0.001, 0.2


def simulate(scenario, seed, spread=False):
    async def main():
        world = World(seed, spread)
        try:
            return await scenario(world)
        finally:
            for node in world.nodes:
                node.kill()
            if world.failure:
                raise world.failure

    try:
        with asyncio.Runner(loop_factory=lambda: VirtualLoop(seed)) as runner:
            return runner.run(main())
    except BaseException as error:
        error.add_note(f"repeat with simulate({scenario.__name__}, {seed=}, {spread=})")
        raise


def now():
    return asyncio.get_running_loop().time()


class World:
    def __init__(self, seed, spread=False):
        self.random, self.spread = random.Random(seed), spread
        self.nodes = []
        self.failure = None
        self.streams = {}
        self.subscriptions = []
        self.stopped = set()  # machines whose server is dead or frozen
        self.cuts = set()  # (from, to)
        self.slow = set()  # machines that the keepers call slow
        self.has_every_log = True  # if not, readers behave as in a cluster of many machines
        self.trouble = 0.0  # the chance that a message is lost, and again that it is seconds late

    def store(self, machine="a"):
        return FakeStore(self, machine)

    def spawn(self, machine, role):
        self.nodes.append(Node(self, machine, role))
        return self.nodes[-1]

    def entries(self, name):
        """The data of every whole entry ever committed. Fails if two have one number."""
        streams = [stream for key, stream in self.streams.items() if key[0] == name]
        records = {record[:3]: record for s in streams for record in s.entry_records()}
        entries = {}
        for (epoch, number, part), record in records.items():
            if record.completes:
                assert number not in entries, f"{name} has forked at entry {number}"
                keys = [(epoch, number, earlier) for earlier in range(part + 1)]
                assert records.keys() >= set(keys), f"{name} lacks a part of entry {number}"
                entries[number] = b"".join(records[key].data for key in keys)
        assert sorted(entries) == list(range(1, len(entries) + 1)), f"{name} has a gap"
        return [entries[number] for number in sorted(entries)]

    def isolate(self, machine, outwards=True, inwards=True):
        for source, target in permutations(MACHINES, 2):
            if (outwards and source == machine) or (inwards and target == machine):
                self.cuts.add((source, target))

    def linked(self, one, other):
        return not {(one, other), (other, one)} & self.cuts

    def peers(self, server):
        """The running servers that this one can talk to, itself included."""
        up = [m for m in MACHINES if m not in self.stopped]
        return [m for m in up if self.linked(server, m)] if server in up else []

    def round_trip_s(self, one, other):
        return ROUND_TRIPS_S.get("".join(sorted(one + other)), 0.0) * self.spread

    def send(self, source, target, deliver, routed=False):
        """One that is `routed` has already been found a way round any cut."""
        if ((source, target) in self.cuts and not routed) or self.random.random() < self.trouble:
            return
        late = self.random.random() < self.trouble
        delay_s = self.random.uniform(0, 3) if late else self.random.uniform(0.0005, 0.004)
        if trip_s := self.round_trip_s(source, target):
            delay_s += trip_s / 2 + (RESEND_S + trip_s) * (self.random.random() < LOSS)
        # Outside any process, so that freezing the sender does not hold up what it has sent.
        asyncio.get_running_loop().call_later(delay_s, deliver, context=Context())

    async def torment(self, nodes, duration_s):
        """Overlapping random faults, and erratic waits. All are repaired when this returns."""
        end, loop = now() + duration_s, asyncio.get_running_loop()
        self.trouble, loop.erratic = self.random.choice([0, 0.002, 0.03]), True
        async with asyncio.TaskGroup() as faults:
            while now() < end:
                faults.create_task(self._fault(nodes, self.random.choice([0.3, 1.5, 5, 15])))
                await asyncio.sleep(self.random.expovariate(1 / 3))
        self.trouble, loop.erratic = 0, False

    async def _fault(self, nodes, longest_s):
        machine, other = self.random.sample(MACHINES, 2)
        kinds = ["node", "machine", "server", "isolate", "one way", "damage"]
        kind = self.random.choice(kinds + ["cannot send", "cannot hear"] * self.spread)
        hit = [self.random.choice(nodes)] if kind == "node" else []
        hit += [node for node in nodes if kind == "machine" and node.machine == machine]
        strike = self.random.choice([Node.kill, Node.freeze])
        for node in hit:
            strike(node)
        if kind in ("machine", "server"):
            self.stopped.add(machine)
        elif kind == "isolate":
            self.isolate(machine)
        elif kind == "one way":
            self.cuts.add((machine, other))
        elif kind.startswith("cannot"):
            self.isolate(machine, outwards=kind == "cannot send", inwards=kind == "cannot hear")
        elif kind == "damage" and self.streams:
            self.random.choice(list(self.streams.values())).damage()
        await asyncio.sleep(self.random.uniform(0, longest_s))
        self.stopped.discard(machine)
        self.cuts = {pair for pair in self.cuts if machine not in pair}
        for node in hit:
            node.revive()


class Node:
    """A role's process. Each life gets a new store, and one that ends by an error fails the run."""

    def __init__(self, world, machine, role):
        self.world, self.machine, self.role = world, machine, role
        self.process = None
        self._scenario = asyncio.current_task()
        self.revive()

    def kill(self):
        if self.process:
            self.store.dead = True
            self.process.kill()
            self.process = None

    def freeze(self):
        if self.process:
            self.process.freeze()

    def revive(self):
        if self.process:
            self.process.thaw()
            return
        self.store = self.world.store(self.machine)
        self.process = Process(self._live(self.store))

    async def _live(self, store):
        try:
            await self.role(store)
        except Exception as error:
            if not store.dead:
                self.world.failure = error
                self._scenario.cancel()


class Stream:
    """One lane's Raft group. What it has committed is never lost."""

    def __init__(self, world):
        self.world = world
        self.records = []
        self.listeners = []
        self.leader = world.random.choice(MACHINES)
        self._elected_at = None
        self._applied = dict.fromkeys(MACHINES, 0)
        self._first = dict.fromkeys(MACHINES, 1)
        self._purged = 1
        self._weak_disk = world.random.choice(MACHINES)
        self._damaged = {}

    def entry_records(self):
        return [record for record in map(decode, self.records) if not record.is_fence]

    def has_leader(self):
        if len(self.world.peers(self.leader)) > 1:
            self._elected_at = None
            return True
        self._elected_at = self._elected_at or now() + self.world.random.uniform(4, 9)
        able = [machine for machine in MACHINES if len(self.world.peers(machine)) > 1]
        if able and now() >= self._elected_at:
            self.leader = self.world.random.choice(able)
        return False

    def append(self, after, raw):
        if after != len(self.records):
            return False
        self.records.append(raw)
        self._applied[self.leader] = after + 1
        for lane in self.listeners:
            self.world.send(self.leader, lane.store.machine, lambda to=lane: to.announce(after + 1))
        return True

    def purge(self, before):
        self._purged = max(self._purged, before)
        return True

    def damage(self):
        start = len(self.records) + self.world.random.randint(-20, 5)
        for position in range(start, start + self.world.random.choice([1, 10])):
            self._damaged[position] = self.world.random.choice([None, b"SWL1" + bytes(60)])

    def fetch(self, replica, start, limit):
        if self.leader in self.world.peers(replica) and self.world.random.random() < 0.9:
            self._applied[replica], self._first[replica] = len(self.records), self._purged
        damaged = self._damaged if replica == self._weak_disk else {}
        last = self._applied[replica]
        first = max(self._first[replica], last - 10 if start is None else start)
        held = [(p, damaged.get(p, self.records[p - 1])) for p in range(first, last + 1)[:30]]
        held = [(position, raw) for position, raw in held if raw]
        return (held[-1:] if start is None else held[: min(limit, 8)]), last


class FakeLane(Lane):
    def __init__(self, store, key):
        super().__init__("_".join(key))
        self.store, self.world = store, store.world
        if key not in self.world.streams:
            self.world.streams[key] = Stream(self.world)
        self.stream = self.world.streams[key]

    @property
    def round_trip_s(self):
        return self.store.bus.round_trip_s

    async def append(self, after, raw):
        return await self._ask_leader(lambda: self.stream.append(after, raw))

    async def purge(self, before):
        return await self._ask_leader(lambda: self.stream.purge(before))

    def replicas(self):
        return self.store.servers()

    async def fetch(self, replica, start, limit):
        answer = await self._ask(replica, lambda: self.stream.fetch(replica, start, limit), 0.4)
        found, last = answer or (None, 0)
        self.announce(last if found else 0)
        return found

    async def listen(self):
        if self not in self.stream.listeners:
            self.stream.listeners = [lane for lane in self.stream.listeners if not lane.store.dead]
            self.stream.listeners.append(self)

    def report_damage(self, replica):
        pass

    async def _ask_leader(self, act):
        self.stream.has_leader()
        return bool(await self._ask(self.stream.leader, lambda: self.stream.has_leader() and act()))

    async def _ask(self, server, act, timeout_s=1.0):
        reply = asyncio.get_running_loop().create_future()

        def settle(answer=None):
            if not reply.done():
                reply.set_result(answer)

        def arrive():
            if server not in self.world.stopped:
                answer = act()
                self.world.send(server, self.store.machine, lambda: settle(answer))

        if not self.store.dead:
            self.world.send(self.store.machine, server, arrive)
        timer = asyncio.get_running_loop().call_later(timeout_s, settle)
        try:
            return await reply
        finally:
            timer.cancel()


class FakeBus(Bus):
    def __init__(self, store):
        self.store, self.world = store, store.world

    @property
    def connected(self):
        return any(len(self.world.peers(server)) > 1 for server in self.store.servers())

    async def reaches(self, machine):
        await wait("knock")
        return self.world.linked(self.store.machine, machine)

    async def is_cut_off(self):
        await wait("knock")
        unreached = [each for each in MACHINES if not self.world.linked(self.store.machine, each)]
        return not self.connected and len(unreached) > 1

    @property
    def round_trip_s(self):
        return max(self.world.round_trip_s(self.store.machine, each) for each in MACHINES)

    @property
    def slow(self):
        return self.store.machine in self.world.slow

    async def publish(self, subject, data, *, reply="", redundant=False):
        if self.store.dead:
            return
        reached = {m for s in self.store.servers()[: 1 + redundant] for m in self.world.peers(s)}
        message = Message(subject, data, reply)
        for pattern, store, count, inbox in self.world.subscriptions:
            if pattern.fullmatch(subject) and reached.intersection(store.servers()[:count]):
                self.world.send(
                    self.store.machine, store.machine, partial(inbox.put, message), True
                )
        await wait(f"publish {subject.partition('.')[0]}")

    @asynccontextmanager
    async def subscribe(self, subject, *, redundant=False):
        pattern = re.compile(re.escape(subject).replace(r"\*", "[^.]+").replace(">", ".+"))
        subscription = (pattern, self.store, 1 + redundant, Inbox())
        self.world.subscriptions.append(subscription)
        try:
            await wait("subscribe")
            yield subscription[-1]
        finally:
            self.world.subscriptions.remove(subscription)


class FakeStore:
    def __init__(self, world, machine):
        self.world, self.machine = world, machine
        self.dead = False
        self.bus = FakeBus(self)
        self.has_every_log = world.has_every_log
        self._open = {}

    def servers(self):
        start = MACHINES.index(self.machine)
        nearest = MACHINES[start:] + MACHINES[:start]
        up = [machine for machine in nearest if machine not in self.world.stopped]
        return [machine for machine in up if self.world.linked(self.machine, machine)]

    async def log(self, name):
        await wait("open")
        return self._opened(Log, name, "ab")

    async def ledger(self, name):
        await wait("open")
        return self._opened(Ledger, name, ["ledger"])

    async def has_log(self, name):
        await wait("list")
        return (name, "a") in self.world.streams

    async def names(self):
        await wait("list")
        lanes = sorted(self.world.streams)
        return tuple([name for name, lane in lanes if lane == kind] for kind in ("a", "ledger"))

    async def health(self):
        await wait("health")
        return Health(self.bus.connected, dict.fromkeys(self.servers(), "up"), [])

    def problem(self):
        return None

    def place_leaders(self, name):
        """What the real store does by itself for a log that it writes."""
        streams = [self.world.streams[name, lane] for lane in "ab"]
        while move := next_move(
            [Group(s.leader, self.world.peers(s.leader), []) for s in streams], self.machine
        ):
            streams[move[0]].leader = move[1]

    def _opened(self, kind, name, suffixes):
        if name not in self._open:
            lanes = [FakeLane(self, (name, suffix)) for suffix in suffixes]
            self._open[name] = kind(name, lanes, self.world.random.getrandbits)
        return self._open[name]
