"""Three nodes' recorders, spares and couriers, on simulated storage and time."""

import asyncio
import tempfile
from functools import partial, update_wrapper
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.core.intake.records import (
    BACKLOG,
    CLOCKED,
    EXCESS,
    RECEPTION,
    TURN,
    UPTIME,
    Batch,
    empty_batch,
)
from skywatch.formats.receptions import Header, decode_batch, decode_header, encode_entry
from skywatch.history.archive.twins import once
from skywatch.live.ingest.peers.courier import Courier
from skywatch.live.ingest.peers.reports import Report, as_bits
from skywatch.live.ingest.recording import holding
from skywatch.live.ingest.recording import parcels as recording
from skywatch.live.ingest.recording.ledger import Ledger, pack_receipts, unpack_receipts
from skywatch.live.ingest.recording.receipts import FIRST, receipts_for
from skywatch.live.ingest.recording.recorder import Outlet, Recorder
from skywatch.live.ingest.recording.sifting import MARGIN_S, Sifter
from skywatch.live.ingest.recording.spares import Spares, Tick
from tests.storage.log.fake import MACHINES, FakeBus, now, simulate

RECEIVERS, PER_S, TICK_S, START = 12, 120, 0.2, 1200.0
NOBODY = np.zeros(0, np.int64)


class Disk(holding.Holding):
    def __init__(self):
        self.files = {}
        self.hold, self.read = self.files.__setitem__, self.files.get

    def reserve(self):
        return True

    def room(self):
        return 1 << 30

    def numbers(self):
        return sorted(self.files)

    def release(self, numbers):
        for number in numbers:
            self.files.pop(number, None)

    def convert_first_format(self, through, number):
        pass


class Crowd:
    """Each receiver feeds two of the three nodes. A reception's `body` is its serial number."""

    def __init__(self, world, seconds, every_s):
        self.world, self.every_s, self.began = world, every_s, now()
        self.rng = np.random.default_rng(world.random.getrandbits(32))
        heard = self.heard = np.zeros(seconds * PER_S, RECEPTION)
        heard["server_time"] = START + 2 + np.sort(self.rng.uniform(0, seconds, len(heard)))
        heard["receiver"] = self.rng.integers(RECEIVERS, size=len(heard))
        heard["body"], heard["clock"] = np.arange(len(heard)), heard["server_time"] * 12e6
        self.delays_s, self.loss = [0.0, 0.05, 0.1], 0.0
        self.folder = tempfile.TemporaryDirectory()
        self.reports = {}
        self.receipt_s = 0.0  # by which every receipt is late
        self.all_have_lagged = False
        self.owed = set()  # what a node has read, and then had time to make safe
        self.recorded_at = np.full(len(heard), np.inf)
        self.first_read, self.first_logged = np.full((2, len(heard)), np.inf)
        self.made_sooner = np.zeros(len(heard), bool)  # by a copy that was recorded after another
        self.disks, self.recorders = [Disk() for _ in MACHINES], {}
        self.nodes = [world.spawn(machine, self.ingest) for machine in MACHINES]

    def time(self):
        return START + now() - self.began

    def batches(self, index):
        return [decode_batch(entry) for entry in self.world.entries(f"receptions-{index}")]

    def copies(self):
        """How often each reception is recorded."""
        logged = join([batch.receptions for index in range(3) for batch in self.batches(index)])
        return np.bincount(logged["body"].astype(int), minlength=len(self.heard))

    def needless_copies(self):
        """The same, but for a second copy that gave the reception an earlier time."""
        return self.copies() - self.made_sooner

    async def ingest(self, store):
        index = MACHINES.index(store.machine)
        log = await store.log(f"receptions-{index}")
        writer = await log.take_over()
        last = Header(0.0, 0.0, 0, 0)
        if writer.last:
            last = decode_header((await log.get(writer.last)).data)

        async def commit(header, batch):
            await writer.append(encode_entry(header, batch, 1))
            serials, read = batch.receptions["body"].astype(int), batch.receptions["server_time"]
            np.minimum.at(self.recorded_at, serials, header.through)
            before = self.first_logged[serials]
            self.made_sooner[serials] |= (read < before - TICK_S / 2) & np.isfinite(before)
            np.minimum.at(self.first_logged, serials, read)
            if self.receipt_s:
                loop = asyncio.get_running_loop()
                loop.call_later(self.receipt_s, lambda: store.dead or courier.send(batch[0]))
            else:
                courier.send(batch.receptions)

        outlet = Outlet(commit, lambda _: asyncio.sleep(0))
        recorder = Recorder(outlet, last, self.disks[index], self.every_s)
        self.recorders[index] = recorder
        ledger = Ledger(Path(self.folder.name, store.machine))
        courier = Courier(store.bus, index, recorder.spares, ledger, MACHINES.__getitem__)
        jobs = courier.run(), recorder.commit_each_tick(), recorder.hold_while_slow()
        await asyncio.gather(
            *jobs, recorder.sift_backlogs(courier.ask), self.read(index, recorder, courier)
        )

    async def read(self, index, recorder, courier):
        fed = [np.flatnonzero(np.arange(RECEIVERS) % 3 != each) for each in range(3)]
        report = partial(Report, index, True, 0, *[NOBODY] * 3, attached=as_bits(fed[index]))
        stream = self.heard[np.isin(self.heard["receiver"], fed[index])]
        at, connection = np.searchsorted(stream["server_time"], self.time()), int(now() * 10)
        opened, read = self.time(), []
        while True:
            await asyncio.sleep(TICK_S - self.time() % TICK_S + 0.001)
            time = self.time()
            end = max(np.searchsorted(stream["server_time"], time - self.delays_s[index]), at)
            copies, at = stream[at:end].compress(self.rng.random(end - at) >= self.loss), end
            copies["lag_s"], copies["server_time"] = time - copies["server_time"], time
            copies["flags"] = CLOCKED | BACKLOG * (copies["lag_s"] > 2.5)
            copies["connection"] = connection
            np.minimum.at(self.first_read, copies["body"].astype(int), time)
            while recorder.is_safe and len(read) > 12:
                self.owed.update(read.pop(0))
            read.append(copies["body"].tolist())
            span = max(opened, time - 16), time - self.delays_s[index]
            batch = Batch(copies, np.array([(*span, row) for row in fed[index]], UPTIME))
            recorder.spares.is_well = recorder.ticks_behind < 3 and not recorder.has_backlog
            recorder.spares.is_well &= not self.all_have_lagged
            through = time // TICK_S * TICK_S
            holds_from = min(recorder.holds_from, time)
            self.reports[index] = report(holds_from=holds_from, has_receipts=True)
            linked = partial(self.world.linked, MACHINES[index])
            courier.hear([it for i, it in self.reports.items() if linked(MACHINES[i])], fed[index])
            recorder.may_get_receipts = courier.may_get_receipts
            tick = Tick(through, self.every_s, through - TICK_S)
            batch, lots = recorder.spares.sift(batch, tick, NOBODY)
            recorder.add(batch, through, False, lots)


@pytest.mark.parametrize(
    ("every_s", "spread"), [(0.2, False), (0.2, True), (0.4, False), (0.4, True)]
)
def test_with_no_fault_nearly_all_are_recorded_once_and_none_later(every_s, spread):
    async def scenario(world):
        crowd = Crowd(world, 20, every_s)
        await asyncio.sleep(25)
        assert crowd.copies().min() == 1
        assert np.max(crowd.recorded_at - crowd.heard["server_time"]) < every_s + 0.1 + 0.4 * spread
        assert crowd.copies()[3 * PER_S :].mean() < 1.02

    simulate(scenario, 0, spread)


@pytest.mark.parametrize("every_s", [0.2, 0.4])
def test_the_node_with_the_faster_path_takes_the_lead_each_time_that_changes(every_s):
    async def scenario(world):
        crowd = Crowd(world, 90, every_s)
        for crowd.delays_s in ([0.0, 0.05, 0.3], [0.3, 0.05, 0.0], [0.05, 0.3, 0.0]):
            await asyncio.sleep(30)
        await asyncio.sleep(5)
        is_settled = (crowd.heard["server_time"] - START) % 30 > 15
        assert crowd.copies().min() == 1 and crowd.copies()[is_settled].mean() < 1.01
        assert np.max(crowd.first_logged - crowd.first_read) < TICK_S / 2

    simulate(scenario, 0, spread=True)


@pytest.mark.parametrize("every_s", [0.2, 0.4, 0.6])
@pytest.mark.parametrize("seed", range(3))
def test_when_a_node_fails_the_other_records_within_the_delay_allowed_to_feeds(every_s, seed):
    async def scenario(world):
        crowd = Crowd(world, 10, every_s)
        crowd.delays_s = np.roll(crowd.delays_s, seed).tolist()  # so that the others wait for it
        await asyncio.sleep(world.random.uniform(6, 7))
        crowd.nodes[seed].kill()
        await asyncio.sleep(9)
        assert 0.6 < np.max(crowd.recorded_at - crowd.heard["server_time"]) <= 1
        for index in {0, 1, 2} - {seed}:
            assert_in_order_and_uptimes_true(crowd, index)

    simulate(scenario, seed)


@pytest.mark.parametrize("every_s", [0.2, 0.4])
@pytest.mark.parametrize("receipt_s", [0.4, 0.5])
def test_while_receipts_are_slow_spares_wait_for_them_on_the_disk(every_s, receipt_s):
    async def scenario(world):
        crowd = Crowd(world, 20, every_s)
        crowd.receipt_s, crowd.delays_s = receipt_s, [0.0] * 3
        await asyncio.sleep(world.random.uniform(18, 19))
        crowd.nodes[0].kill()
        await asyncio.sleep(9)
        assert crowd.copies()[3 * PER_S : 15 * PER_S].mean() < 1.02
        assert np.max(crowd.recorded_at - crowd.heard["server_time"]) <= every_s + 0.81
        for index in (1, 2):
            assert_in_order_and_uptimes_true(crowd, index)
            assert not any(decode_header(e).backlog for e in world.entries(f"receptions-{index}"))

    simulate(scenario, 0, spread=True)


@pytest.mark.parametrize("receipt_s", [0.0, 0.5])
def test_two_nodes_that_have_both_just_lagged_still_record_each_reception_once(receipt_s):
    async def scenario(world):
        crowd = Crowd(world, 20, 0.4)
        crowd.receipt_s, crowd.delays_s, crowd.all_have_lagged = receipt_s, [0.0] * 3, True
        await asyncio.sleep(25)
        assert crowd.copies().min() == 1 and crowd.copies()[3 * PER_S :].mean() < 1.02

    simulate(scenario, 0, spread=True)


def assert_in_order_and_uptimes_true(crowd, index):
    heard, logged = crowd.heard, np.zeros(len(crowd.heard), bool)
    latest = dict.fromkeys(range(RECEIVERS), -1)
    for batch in crowd.batches(index):
        for receiver, serial in batch.receptions[["receiver", "body"]].tolist():
            assert serial > latest[receiver]
            latest[receiver], logged[serial] = serial, True
        for since, through, receiver in batch.uptimes.tolist():
            covered = (since < heard["server_time"]) & (heard["server_time"] < through)
            assert logged[covered & (heard["receiver"] == receiver)].all()


@pytest.mark.parametrize("seed", range(12))
def test_no_fault_loses_a_reception(seed):
    async def scenario(world):
        crowd = Crowd(world, 40, world.random.choice([0.2, 0.6] if seed < 8 else [0.4]))
        crowd.loss, crowd.delays_s[2] = 0.02, world.random.choice([0.1, 0.9, 4])
        await asyncio.sleep(5)
        await world.torment(crowd.nodes, 30)
        await asyncio.sleep(25)
        assert len(crowd.owed) > 10 * PER_S
        assert crowd.copies()[[*crowd.owed]].min() == 1

    simulate(scenario, seed, spread=seed % 2 == 1)


@pytest.mark.parametrize("every_s", [0.2, 0.4, 0.6])
@pytest.mark.parametrize("cut_off", [False, True])
@pytest.mark.parametrize("receipt_s", [0.0, 0.5])
def test_a_crash_costs_only_the_last_second_of_what_one_connection_alone_brought(
    every_s, cut_off, receipt_s
):
    lost_s = []

    async def scenario(parts_s, lives_s, world):
        crowd = Crowd(world, 10, every_s)
        crowd.receipt_s = receipt_s
        await asyncio.sleep(parts_s)
        crowd.delays_s[0], parted = np.inf, crowd.time()  # its connections bring nothing more
        if cut_off:
            world.isolate(MACHINES[1])
        await asyncio.sleep(lives_s)
        crowd.nodes[1].kill()
        ages_s = crowd.time() - crowd.delays_s[1] - crowd.heard["server_time"]
        await asyncio.sleep(9)
        lost = (crowd.copies() == 0) & (crowd.heard["server_time"] > parted)
        for held in crowd.disks[1].files.values():
            lost[held.receptions["body"].astype(int)] = False
        lost_s.extend(ages_s[lost])

    for times_s in product((6, 6.01, 6.21), (1.18, 1.3)):  # on either side of a tick
        simulate(update_wrapper(partial(scenario, *times_s), scenario), 0)
    assert max(lost_s) <= 1


@pytest.mark.parametrize("every_s", [0.2, 0.4])
def test_a_late_connection_adds_almost_nothing(every_s):
    async def scenario(world):
        crowd = Crowd(world, 30, every_s)
        crowd.delays_s[0] = 8.0
        await asyncio.sleep(45)
        assert crowd.copies().min() == 1
        assert crowd.copies()[3 * PER_S :].mean() < 1.02

    simulate(scenario, 0)


@pytest.mark.parametrize(("loss", "most_copies"), [(0, 1.06), (0.005, 1.15)])
@pytest.mark.parametrize("every_s", [0.2, 0.4])
@pytest.mark.parametrize("reads_first", [False, True])
def test_a_node_that_was_cut_off_drops_most_of_its_backlog(
    every_s, monkeypatch, loss, most_copies, reads_first
):
    """Both record at the start and the return. A frame that either lacks spoils a whole run."""
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 8)  # so all of it would take six minutes
    monkeypatch.setattr(recording, "SIFTED_RECEPTIONS", 200)

    async def scenario(world):
        crowd = Crowd(world, 100, every_s)
        crowd.loss, crowd.delays_s = loss, [0.0, 0.05, 0.1] if reads_first else [0.1, 0.05, 0.0]
        await asyncio.sleep(5)
        world.isolate("a")
        await asyncio.sleep(60)
        world.cuts.clear()
        await asyncio.sleep(45)
        assert not decode_header(world.entries("receptions-0")[-1]).backlog
        assert len(crowd.owed) > 99 * PER_S
        assert crowd.copies()[[*crowd.owed]].min() == 1
        heard_s, is_its_own = crowd.heard["server_time"] - START, crowd.heard["receiver"] % 3 != 0
        copies = crowd.needless_copies() if reads_first else crowd.copies()
        assert copies[is_its_own & (heard_s > 5) & (heard_s < 65)].mean() < most_copies
        assert copies.mean() < most_copies

    simulate(scenario, 0, spread=True)


def test_a_node_that_returns_over_full_links_drops_its_backlog_and_its_live_copies(monkeypatch):
    """Each answer takes 1.5 s, so ten minutes of receipts would take five to come."""
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 50)

    async def slowly(bus, *arguments, request=FakeBus.request, **named):
        async with asyncio.timeout(arguments[2]):
            answer = await request(bus, *arguments, **named)
            await asyncio.sleep(1.5)
            return answer

    async def scenario(world):
        crowd = Crowd(world, 100, 0.4)
        crowd.delays_s = [0.0] * 3
        await asyncio.sleep(5)
        world.isolate("a")
        await asyncio.sleep(60)
        monkeypatch.setattr(FakeBus, "request", slowly)
        world.cuts.clear()
        await asyncio.sleep(45)
        assert not decode_header(world.entries("receptions-0")[-1]).backlog
        assert crowd.copies().min() == 1
        heard_s, is_its_own = crowd.heard["server_time"] - START, crowd.heard["receiver"] % 3 != 0
        assert crowd.copies()[is_its_own & (heard_s > 5) & (heard_s < 65)].mean() < 1.1
        assert crowd.copies()[is_its_own & (heard_s > 75)].mean() < 1.1

    simulate(scenario, 0, spread=True)


def test_what_is_left_of_a_backlog_does_not_hold_up_the_sifting_of_the_rest(monkeypatch):
    monkeypatch.setattr(recording, "MOST_OLD", 1)
    monkeypatch.setattr(recording, "SIFTED_RECEPTIONS", 200)

    async def scenario(world):
        crowd = Crowd(world, 70, 0.4)
        crowd.delays_s = [0.0] * 3
        await asyncio.sleep(5)
        world.isolate("a")
        crowd.delays_s[1:] = 1.0, 1.0  # so the first 10 s of its backlog have their first times
        await asyncio.sleep(10)
        crowd.delays_s[1:] = 0.0, 0.0
        await asyncio.sleep(50)
        world.cuts.clear()
        await asyncio.sleep(25)
        assert 600 < crowd.recorders[0].backlog < 1000

    simulate(scenario, 0)


def test_a_backlog_is_sifted_many_times_between_two_entries(monkeypatch):
    """One sifting after each entry would take 80 s."""
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 1)
    monkeypatch.setattr(recording, "SIFTED_RECEPTIONS", 40)

    async def scenario(world):
        crowd = Crowd(world, 110, 0.4)
        crowd.delays_s = [0.0] * 3
        await asyncio.sleep(5)
        world.isolate("a")
        await asyncio.sleep(120)
        world.cuts.clear()
        await asyncio.sleep(40)
        assert crowd.recorders[0].backlog < 200 and crowd.copies().mean() < 1.05

    simulate(scenario, 0)


def test_no_live_copy_is_left_to_a_log_that_has_a_backlog(monkeypatch):
    """Shards may put that log off, while `partial` says that all the others heard is on time."""
    monkeypatch.setattr(recording, "MOST_OLD", 8)
    monkeypatch.setattr(recording, "SIFTED_RECEPTIONS", 20)

    async def scenario(world):
        crowd = Crowd(world, 50, TICK_S)
        crowd.delays_s[1] = 1.4
        await asyncio.sleep(5)
        world.isolate("a")
        await asyncio.sleep(30)
        world.cuts.clear()
        await asyncio.sleep(10)
        last = decode_header(world.entries("receptions-0")[-1])
        assert last.backlog and last.through > START + 44
        logged = join([batch.receptions for index in (1, 2) for batch in crowd.batches(index)])
        live = np.flatnonzero(np.abs(crowd.heard["server_time"] - START - 39) < 3)
        assert not len(np.setdiff1d(live, logged["body"]))

    simulate(scenario, 0)


def run_of_five():
    run = np.zeros(5, RECEPTION)
    run["clock"], run["body"], run["flags"] = np.arange(5) + 1, 7, CLOCKED
    return run


def passed_on(spares, copies, through, hurried=NOBODY):
    """How many copies are to be recorded, after a tick that read these."""
    tick = Tick(through, TICK_S, through - TICK_S)
    batch, lots = spares.sift(empty_batch()._replace(receptions=copies), tick, hurried)
    return len(batch.receptions) + sum(len(lot.copies) for lot in lots)


def receipts_of(recorded):
    receipts = receipts_for(recorded, np.ones(2, bool), np.zeros(0))
    receipts["rank"] = FIRST
    return receipts


def left_of(parts, recorded):
    wanted = (sifter := Sifter()).wanted(parts, 0.0)
    return sifter.sift(parts, wanted, pack_receipts(receipts_of(recorded))).left


@pytest.mark.parametrize(
    ("field", "value"),
    [
        *((name, 9) for name in ("clock", "head", "body", "signal")),
        ("flags", CLOCKED | TURN),
        ("flags", CLOCKED | EXCESS),
    ],
)
def test_a_run_that_differs_in_one_copy_is_kept(field, value):
    other = run_of_five()
    other[field][3] = value
    assert len(left_of([run_of_five()], other)[0]) == 5


def test_a_receipt_needs_a_counter_and_serves_one_receiver_once():
    run = run_of_five()
    neighbours = run.copy()
    neighbours["receiver"] = 1
    assert [*map(len, left_of([neighbours, run, run], run))] == [5, 0, 5]
    run["flags"] = 0
    assert len(left_of([run], run)[0]) == 5


async def test_a_node_asks_only_for_the_receipts_of_what_it_has_in_hand_and_for_each_once(tmp_path):
    stream, ledger, sifter = np.tile(run_of_five(), 200), Ledger(tmp_path), Sifter()
    stream["body"], stream["receiver"] = np.arange(1000), np.arange(1000) % 2
    stream["server_time"] = START + np.arange(1000) // 10
    ledger.add(receipts_of(stream))
    await ledger.tidy(0.0, START + 50)
    own, seconds = stream[stream["receiver"] == 1], []
    for part in np.split(own[100:400], 20):
        wanted = sifter.wanted([part], START + 600)
        receipts = await ledger.find(wanted.stretches)
        seconds += unpack_receipts(receipts)["second"].tolist()
        assert not len(*sifter.sift([part], wanted, receipts).left)
    assert sorted(seconds) == [*np.arange(20 - MARGIN_S, 80 + MARGIN_S) + START]


@pytest.mark.parametrize("is_filed", [False, True], ids=["in memory", "on the disk"])
async def test_a_receipt_is_forgotten_once_no_node_can_need_it(tmp_path, is_filed):
    run, ledger = run_of_five(), Ledger(tmp_path)
    run["server_time"] = START
    ledger.add(receipts_of(run))
    await ledger.tidy(START, START + (3600 if is_filed else 5))
    assert ledger and any(tmp_path.iterdir()) == is_filed

    await ledger.tidy(START + 3600, START + 3600)
    assert not ledger and not any(tmp_path.iterdir())


@pytest.mark.parametrize("damage", [lambda data: data[:-9], lambda data: data[:20] + data[21:]])
async def test_a_damaged_file_of_receipts_costs_only_its_own(tmp_path, damage):
    runs, ledger = [run_of_five(), run_of_five()], Ledger(tmp_path)
    for minute, run in enumerate(runs):
        run["body"], run["server_time"] = minute, START + 60 * minute
        ledger.add(receipts_of(run))
    await ledger.tidy(0.0, START + 600)
    first = min(tmp_path.iterdir())
    first.write_bytes(damage(first.read_bytes()))

    wanted = (sifter := Sifter()).wanted(runs, START + 600)
    found = await Ledger(tmp_path).find(wanted.stretches)
    assert [*map(len, sifter.sift(runs, wanted, found).left)] == [5, 0]


@pytest.mark.parametrize(
    ("hurried", "through", "passed"),
    [(NOBODY, 0.4, 0), (np.array([0, 99]), 0.4, 3), (None, 0.4, 3), (NOBODY, -60.0, 3)],
    ids=["usually", "a relay", "stopping", "the clock stepped back"],
)
def test_which_copies_wait(hurried, through, passed):
    run = run_of_five()
    (spares := Spares()).hear(receipts_of(run[:2]))
    assert not passed_on(spares, run[:2], 0.2)
    assert passed_on(spares, run[2:], through, hurried) == passed


def test_a_late_connections_copy_that_the_other_lacks_leaves_time_to_hold_it():
    run, spares = np.zeros(3, RECEPTION), Spares()
    run["body"], run["flags"], run["server_time"], run["lag_s"] = (1, 2, 3), CLOCKED, 100.01, 1.5
    receipts = receipts_for(run, np.ones(1, bool), np.zeros(0))
    receipts["rank"] = FIRST
    spares.hear(receipts)
    run["body"][1], arrived = 7, 100.01 - TICK_S
    copies, through = run[:2], 100.0
    while not passed_on(spares, copies, through):
        copies, through = run[:0], through + TICK_S
    assert through - arrived < 0.85


@pytest.mark.parametrize(("later_s", "kept"), [(-20, 0), (0, 0), (0.2, 5), (0.5, 5), (20, 5)])
def test_a_backlog_keeps_the_copies_that_were_read_before_the_recorded_ones(later_s, kept):
    own, recorded = run_of_five(), run_of_five()
    own["server_time"], recorded["server_time"] = 100, 100 + later_s

    assert len(*left_of([own], recorded)) == kept


@pytest.mark.parametrize("later_s", [0.4, 20])
def test_those_are_not_judged_and_give_the_export_their_time(later_s):
    own, recorded = run_of_five(), run_of_five()
    own["server_time"], recorded["server_time"] = START, START + later_s

    (kept,) = left_of([own], recorded)
    own["flags"] |= EXCESS
    assert np.array_equal(kept, own)

    recorded["id"], recorded["connection"] = np.arange(5), 7
    kept["id"] = 5 + np.arange(5)
    exported = once(join([recorded, kept]), recorded["id"])
    assert sorted(exported["id"]) == [*range(5)] and {*exported["server_time"]} == {START}


def test_an_old_copy_that_nobody_else_recorded_is_still_judged():
    own, recorded = run_of_five(), run_of_five()
    own["server_time"], recorded["server_time"] = START, START + 20
    own["clock"] += 1

    assert np.array_equal(*left_of([own], recorded), own)


def test_after_a_long_cut_first_times_are_kept(monkeypatch):
    """The node that returns has the faster path, and takes receipts only slowly at first."""
    monkeypatch.setattr(f"{__name__}.PER_S", 12)

    async def slowly(bus, *arguments, request=FakeBus.request, **named):
        await asyncio.sleep(4.5 * (now() < 900))
        return await request(bus, *arguments, **named)

    async def scenario(world):
        crowd = Crowd(world, 1000, 0.4)
        crowd.delays_s = [0.0, 0.05, 0.05]
        await asyncio.sleep(20)
        world.isolate("a")
        await asyncio.sleep(670)
        monkeypatch.setattr(FakeBus, "request", slowly)
        world.cuts.clear()
        await asyncio.sleep(330)
        entries = world.entries("receptions-0")
        assert crowd.copies().min() == 1 and not decode_header(entries[-1]).backlog
        assert np.max(crowd.first_logged - crowd.first_read) < TICK_S / 2

    simulate(scenario, 0)


@pytest.mark.parametrize("every_s", [0.2, 0.4, 0.6])
@pytest.mark.parametrize("delays_s", [[0.0, 0.02, 0.06], [0.0, 0.3, 0.1], [0.0, 0.7, 0.0]])
def test_every_reception_keeps_the_time_of_its_first_read(every_s, delays_s):
    async def scenario(world):
        crowd = Crowd(world, 15, every_s)
        crowd.delays_s = delays_s
        await asyncio.sleep(20)
        assert np.max(crowd.first_logged - crowd.first_read) < TICK_S / 2
        for index in range(3):
            assert_in_order_and_uptimes_true(crowd, index)

    simulate(scenario, 0)


def test_a_cut_off_node_keeps_the_first_times_of_feeds_whose_other_path_is_slow():
    async def scenario(world):
        crowd = Crowd(world, 20, TICK_S)
        crowd.delays_s = [0.0, 6.0, 0.05]
        await asyncio.sleep(5)
        world.isolate(MACHINES[0])
        await asyncio.sleep(25)
        world.cuts.clear()
        await asyncio.sleep(30)
        assert np.max(crowd.first_logged - crowd.first_read) < TICK_S / 2
        assert crowd.needless_copies()[crowd.heard["receiver"] % 3 == 1].mean() < 1.2

    simulate(scenario, 0)
