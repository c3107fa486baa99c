"""The production gate, proof and guest book, on simulated machines around a model of Raft.

The model is as unkind as Raft allows. Any majority may elect at any time, and a write reaches
little more than a majority. So a replica that should not have been let in soon loses a write.
"""

import asyncio
import random
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from types import SimpleNamespace

from msgspec.structs import replace

from skywatch.storage.log import Access, Server
from skywatch.storage.log.server import gate, guest_book
from skywatch.storage.log.server import reports as reporting
from skywatch.storage.log.server.admission import CANDIDACY, Admission, Report
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position, Tail, peer_id
from skywatch.storage.log.server.membership import counted
from skywatch.storage.log.server.proof import LOOK_S, Look
from skywatch.storage.log.server.reports import ASK_S, survey
from skywatch.storage.log.server.standstill import Standstill
from skywatch.storage.log.server.witness import Witness
from tests.storage.log.fake import now
from tests.storage.log.virtual import Process

STEP_S = 0.25
_UNIQUE = count(1)


class Lost(AssertionError):
    pass


def _end_of(log):
    return Position(log[-1] if log else 0, len(log))


@dataclass
class Volume:
    logs: dict = field(default_factory=dict)  # by group, each entry's term
    changed_ns: dict = field(default_factory=dict)
    label: int = 0
    left: bytes = b""

    def snapshot(self):
        return Volume({**self.logs}, {**self.changed_ns}, self.label, self.left)

    def copied(self):
        made = self.snapshot()
        made.label, made.changed_ns = next(_UNIQUE), dict.fromkeys(self.logs, int(now() * 1e9))
        return made


class _Disk:
    def __init__(self, machine):
        self.machine, self.folder = machine, self

    def __truediv__(self, _name):
        return self

    @property
    def is_full(self):
        return self.machine.is_full

    def read_bytes(self):
        return self.machine.volume.left

    def remove_unusable_files(self):
        pass

    def inspect(self):
        return []

    def unfit_to_lead(self, _damaged):
        return set()

    def positions(self):
        return {group: _end_of(log) for group, log in self.machine.volume.logs.items()}

    def tails(self, _known):
        times = self.machine.volume.changed_ns
        return {g: Tail(end, changed_ns=times[g]) for g, end in self.positions().items()}

    def voters(self, groups):
        return {
            group: frozenset(map(peer_id, self.machine.cluster.members[group])) for group in groups
        }

    def addition(self, _peer, _group):
        return None

    def lanes(self):
        return {group: group for group in self.machine.volume.logs}


class _Witness(Witness):
    def __init__(self, _access, _name, disk):
        self._disk, self._machine = disk, disk.machine

    def _change(self, change):
        self._machine.memory = change(self._machine.memory)
        return self._machine.memory

    def _after_a_look(self, proof):
        look = self._look(proof.process, {})
        withheld = self._machine.withheld if look.is_alive else proof.withheld
        return replace(proof, withheld=withheld).after(look)

    def _look(self, process, known, excuses_tears=False):
        return Look(
            label=(self._machine.volume.label, 0),
            mount=self._machine.mount,
            uptime_s=now(),
            wall_ns=int(now() * 1e9),
            is_alive=bool(process) and self._machine.withheld is not None,
            tails=self._disk.tails(known),
        )


class Machine:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.disk = cluster, name, _Disk(self)
        self.access = cluster.access._replace(listen=name)
        self.volume, self.mount, self.memory = Volume(), next(_UNIQUE), None
        self.is_full = self.is_slow = self.is_cut = self.is_paused = False
        self.witness = _Witness(None, name, self.disk)
        self.supervisor = self.storage = self.gate = None
        self.withheld = None  # a set while its server runs
        self.start_id, self.book = "", []

    def start(self):
        self.supervisor = self.supervisor or Process(self._watch())
        self.storage = self.storage or Process(self._serve())

    def kill(self, *, supervisor_too=False):
        if self.storage:
            self.storage.kill()
        self.storage = self.gate = self.withheld = None
        self.book = []
        if supervisor_too and self.supervisor:
            self.supervisor.kill()
            self.supervisor = None
        elif self.supervisor and not self.is_paused:
            self.witness.look()

    async def stop(self):
        self.kill()
        await guest_book.leave_proof(self.access, self.name, self.disk)
        self.kill(supervisor_too=True)

    def reboot(self):
        self.kill(supervisor_too=True)
        self.memory, self.mount = None, next(_UNIQUE)

    def pause(self, is_paused):
        self.is_paused = is_paused
        for process in filter(None, (self.supervisor, self.storage)):
            process.freeze() if is_paused else process.thaw()

    def reaches(self, other):
        return other is self or not (self.is_cut or other.is_cut or other.is_paused)

    def works_in(self, group):
        is_in = self.withheld is not None and group not in self.withheld
        return is_in and not (self.is_paused or self.is_cut or self.is_full)

    def report(self):
        if self.withheld is None:
            return self.gate and self.gate.report
        ends = self.disk.positions()
        facts = peer_id(self.name), self.disk.voters(ends), frozenset(ends)
        return None if self.is_full else Report(self.start_id, ends, self.withheld, True, *facts)

    async def _watch(self):
        while True:
            self.witness.look()
            await asyncio.sleep(LOOK_S)

    async def _serve(self):
        while True:
            await asyncio.sleep(self.cluster.random.uniform(0.5, 1.5))
            with suppress(gate._FolderChanged):
                self.gate = gate._Gate(self.access, self.name, self.disk)
                await self.gate.confirm_proof()
                await self.gate.wait()
                self.gate.check_folder()
                self.withheld, self.start_id = self.gate.report.withheld, self.gate.report.start
                self.volume.label = next(_UNIQUE)
                self.witness.begin(self.gate.lineage, self.withheld)
                await self._keep()
            self.gate, self.withheld, self.book = None, None, []

    async def _keep(self):
        """Lets it into the groups that it started without, until it must be restarted."""
        admission, standstill = Admission(self.name, self.access.replicas), Standstill(self.name)
        while not self.is_full:
            is_due = self.withheld or self.cluster.lacks_a_leader()
            if is_due and (reports := await survey(self.access))[self.name]:
                if standstill.has_lasted(reports := counted(reports, self.access)):
                    self.witness.keep(None)
                    return
                if self.withheld:
                    lanes = await self.cluster.all_lanes(self.access, reports)
                    self.withheld = admission.rule(reports, lanes).keeps(self.withheld)
            await asyncio.sleep(STEP_S)
        await asyncio.sleep(2)


class Cluster:
    def __init__(self, seed, machines, replicas, patch):
        self.random, names = random.Random(seed), "abcdef"[:machines]
        self.access = Access(tuple(Server(name, "", 0, 0) for name in names), "", replicas=replicas)
        lanes = {f"lane-{n}": sorted(self.random.sample(names, replicas)) for n in range(3)}
        self.members = lanes | {META: names}
        self.machines = {name: Machine(self, name) for name in names}
        self.acknowledged = dict.fromkeys(self.members, (1, 1))
        self.written_at = dict.fromkeys(lanes, 0.0)
        self._leaders, self._term = {}, 1
        for group, members in self.members.items():
            for name in members:
                self._store(self.machines[name], group, (1, 1))
        self._stand_in(patch)

    def _stand_in(self, patch):
        def write(disk, text):
            disk.machine.volume.left = text

        quiet = SimpleNamespace(info=lambda *_, **__: None, warning=str)
        for module, stand_ins in {
            reporting: {"_report_of": self._report_of},
            gate: {"all_lanes": self.all_lanes}
            | {"Witness": _Witness, "is_trusted": lambda *_: False, "_log": quiet},
            guest_book: {"_visit": self._visit, "_latest_at": self._latest_at}
            | {"Witness": _Witness, "write_private": write},
        }.items():
            for name, stand_in in stand_ins.items():
                patch.setattr(module, name, stand_in)

    async def _report_of(self, access, server, signature):
        await asyncio.sleep(self.random.uniform(0.005, 0.05))
        if not self.machines[access.listen].reaches(other := self.machines[server.machine]):
            return await asyncio.sleep(ASK_S)
        other.book += [signature] * bool(signature and other.withheld is not None)
        return other.report()

    async def all_lanes(self, _access, reports):
        running = sum(bool(report and report.running) for report in reports.values())
        return [*self.written_at] if 2 * running > len(self.machines) else None

    async def _visit(self, access, servers, signature=None):
        await asyncio.sleep(0.05)
        reached = filter(self.machines[access.listen].reaches, self.machines.values())
        running = [each for each in reached if each.withheld is not None]
        visited = [server for server in servers if self.machines[server.machine] in running]
        for server in visited if signature else ():
            self.machines[server.machine].book.append(str(signature))
        return visited

    async def _latest_at(self, access, server, own):
        await asyncio.sleep(0.05)
        other = self.machines[server.machine]
        if not self.machines[access.listen].reaches(other):
            raise ConnectionError
        if not other.gate:
            raise ConnectionRefusedError
        other.book += [str(own)] * (other.withheld is not None)
        return guest_book.latest_among(other.book[::-1], own)

    async def work(self):
        while True:
            await asyncio.sleep(STEP_S)
            for group in self.members:
                if group != META or self.random.random() < 0.2:
                    self._write(group)

    def lacks_a_leader(self):
        return len(self._leaders) < len(self.members)

    def forgive_what_no_disk_has(self):
        for group, promised in self.acknowledged.items():
            logs = [each.volume.logs.get(group, ()) for each in self.machines.values()]
            while not any(log[: len(promised)] == promised for log in logs):
                promised = self.acknowledged[group] = promised[:-1]

    def _write(self, group):
        members = self.members[group]
        active = [self.machines[name] for name in members if self.machines[name].works_in(group)]
        self.random.shuffle(active)
        needed = len(members) // 2 + 1
        if len(active) < needed:
            self._leaders.pop(group, None)
            return
        leader, start_id, term = self._leaders.get(group, (None, "", 0))
        is_led = leader in active and leader.start_id == start_id
        is_due = not is_led or self.random.random() < 0.2
        if is_due and (winner := self._elect(group, active, needed)):
            leader, term = winner, self._term + 1
            self._term, self._leaders[group] = term, (leader, leader.start_id, term)
        elif not is_led:
            self._leaders.pop(group, None)
            return
        log, promised = (*leader.volume.logs[group], term), self.acknowledged[group]
        if log[: len(promised)] != promised:
            raise Lost(f"{leader.name} leads {group} without all that was acknowledged")
        followers = sorted((m for m in active if m is not leader), key=lambda m: m.is_slow)
        quick = sum(not each.is_slow for each in followers)
        reached = self.random.choice([0, *[needed - 1] * 3, max(quick, needed - 1)])
        for machine in [leader, *followers[:reached]]:
            self._store(machine, group, log)
        if self.random.random() < 0.1:  # a slow disk takes part of what it lacks
            late = followers[-1].volume.logs.get(group, ())
            if len(late) < len(log) - 4:
                self._store(followers[-1], group, log[: len(log) - 4])
        if reached:
            self.acknowledged[group] = log
            self.written_at |= {group: now()} if group != META else {}

    def _elect(self, group, active, needed):
        """The least that can win. JetStream counts an empty replica's vote only among all."""
        ends = {machine: _end_of(machine.volume.logs.get(group, ())) for machine in active}
        are_all_in = len(active) == len(self.members[group])
        voting = [machine for machine in active if ends[machine].entries]
        for candidate in sorted(voting, key=ends.get):
            votes = sum(ends[machine] <= ends[candidate] for machine in voting)
            is_unanimous = are_all_in and ends[candidate] == max(ends.values())
            if (votes >= needed or is_unanimous) and CANDIDACY + group not in candidate.withheld:
                return candidate
        return None

    def _store(self, machine, group, log):
        machine.volume.logs[group], machine.volume.changed_ns[group] = log, int(now() * 1e9)
