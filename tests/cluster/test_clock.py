import asyncio
import datetime
import time
from contextlib import asynccontextmanager

import pytest
from cryptography import x509

from skywatch.cluster.clock import SLEW_S_PER_S, Clock
from skywatch.cluster.config import Config, Machine, Tls
from skywatch.cluster.health import Clocks, MachineStatus
from skywatch.cluster.planning import certificates
from skywatch.cluster.planning.certificates import Authority
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.supervision import timekeeper
from skywatch.cluster.supervision.survey import alarms_of
from skywatch.cluster.supervision.time_bound import TimeBound
from skywatch.testbed.storage.waiting import background, until


@pytest.fixture(autouse=True)
def quick_readings(monkeypatch):
    monkeypatch.setattr(timekeeper, "EVERY_S", 0.01)
    monkeypatch.setattr(timekeeper, "BOOTING_S", 0)
    monkeypatch.setattr(timekeeper, "is_synchronised", lambda: False)


def moved_by(clock, errors_s, elapsed_s):
    clock.adopt(1000.0)
    clock.steer(errors_s, elapsed_s)
    return clock.now() - 1000.0


@pytest.mark.parametrize("errors_s", [[0, 0, 300], [-300, 0, 0], [0, 300], [-300, 0]])
def test_one_stepped_machine_does_not_move_cluster_time(tmp_path, errors_s):
    assert moved_by(Clock(tmp_path), errors_s, 1e6) == pytest.approx(0, abs=5)


def test_cluster_time_only_slews(tmp_path):
    moved_s = moved_by(Clock(tmp_path), [-3000, -3000, 0], 1e5)
    assert moved_s == pytest.approx(-SLEW_S_PER_S * 1e5, abs=5)


def test_a_restarted_node_reads_the_same_time(tmp_path):
    Clock(tmp_path).adopt(1000.0)
    assert Clock(tmp_path).now() == pytest.approx(1000, abs=5)


class Others:
    """Machines whose wall and cluster clocks lead ours by these amounts."""

    def __init__(self, **leads):
        self.leads, self.asked, self.bounds, self.synchronised = leads, 0, {}, ""
        self.leapt_at = 0.0

    async def ask_machine(self, machine, _path, _kind):
        self.asked += 1
        if machine.name not in self.leads:
            return None
        wall, cluster = self.leads[machine.name]
        facts = self.bounds.get(machine.name), machine.name in self.synchronised, self.leapt_at
        return Clocks(time.time() + wall, cluster and time.time() + cluster, *facts)


def keeper_among(folder, others):
    layout = plan([Machine(name, name, 7400) for name in "abc"], 1)
    config = Config(folder=folder, layout=layout, password="", machine="a")
    return timekeeper.Timekeeper(lambda: config, others)


@asynccontextmanager
async def keeping(keeper, reached=0.0):
    """Once it has set the time."""
    async with background(keeper.keep(lambda _folder: asyncio.sleep(0, reached))):
        await until(lambda: keeper.read().cluster)
        yield keeper


def lead_s(keeper):
    return keeper.read().cluster - time.time()


async def test_a_machine_with_a_wrong_clock_joins_on_cluster_time_and_raises_an_alarm(tmp_path):
    keeper = keeper_among(tmp_path, Others(b=(-300, -300)))
    async with keeping(keeper):
        clocks = keeper.read()
    skew_s = clocks.wall - clocks.cluster
    assert skew_s == pytest.approx(300, abs=1)
    (alarm,) = alarms_of(MachineStatus(name="a", clock_skew_s=skew_s))
    assert "from cluster time" in alarm


async def test_two_new_machines_wait_for_the_logs_and_so_for_the_third(tmp_path):
    others, reached = Others(b=(300, None)), asyncio.Future()
    keeper = keeper_among(tmp_path, others)
    async with background(keeper.keep(lambda _folder: reached)):
        await asyncio.sleep(0.3)
        assert keeper.read().cluster is None
        others.leads["c"] = (300, None)
        reached.set_result(0.0)
        await until(lambda: keeper.read().cluster)
    assert lead_s(keeper) == pytest.approx(300, abs=1)


@pytest.mark.parametrize(
    ("walls", "reached", "start"),
    [
        ([0, 0], 3600, 3600),
        ([3600], 3500, 3600),
        ([-3600], -60, 0),
        ([3600], -60, 0),
        ([-3600, -3600], -600, 0),  # two slow clocks
        ([-1.7e9, -1.7e9], -86_400, 0),  # two that lost their time with the power
        ([0, 86_400], 600, 600),  # one fast clock, while the logs are ahead
    ],
)
async def test_time_starts_again_no_earlier_than_the_logs(tmp_path, walls, reached, start):
    others = Others(**{name: (wall, None) for name, wall in zip("bc", walls, strict=False)})
    async with keeping(keeper_among(tmp_path, others), time.time() + reached) as keeper:
        assert lead_s(keeper) == pytest.approx(start, abs=5)


@pytest.mark.parametrize(
    ("leads", "step_s"),
    [
        ({"b": (30, 30), "c": (30, 30)}, 30),  # this machine was paused
        ({"b": (30, 30), "c": (30, 1e-9)}, 30),  # and so was another
        ({"b": (-3600, 30), "c": (-3600, 30)}, 30),  # while cluster time was ahead
        ({"b": (30, 30), "c": (0, 1e-9)}, 0),  # one machine leapt ahead
        ({"b": (30, 30)}, 0),
        ({"b": (30, 1e-9), "c": (30, 1e-9)}, 0),  # only wall clocks were stepped
    ],
)
async def test_a_machine_steps_to_the_time_that_a_majority_bear_out(tmp_path, leads, step_s):
    others = Others(b=(0, 1e-9))
    async with keeping(keeper_among(tmp_path, others)) as keeper:
        others.leads, asked = leads, others.asked
        await until(lambda: others.asked > asked + 10)
        assert lead_s(keeper) == pytest.approx(step_s, abs=1)


def test_certificates_are_valid_on_a_clock_that_starts_at_1970():
    assert Authority.create("test").certificate.not_valid_before_utc.timestamp() == 0


async def test_an_earlier_releases_certificates_are_backdated_and_trusted(tmp_path, monkeypatch):
    names = "ca.pem", "cert.pem", "key.pem"
    old, new = (Tls(*(tmp_path / machine / name for name in names)) for machine in "ab")
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_VALID_FROM", datetime.datetime(2020, 1, 1))
        authority = Authority.create("test")
        for tls in (old, new):
            authority.enrol(Machine("a", "127.0.0.1", 0), tls)
    authority.save_key(new.ca.with_name("ca-key.pem"))
    certificates.backdate(new)
    for path in (new.ca, new.cert):
        assert x509.load_pem_x509_certificate(path.read_bytes()).not_valid_before_utc.year == 1970

    def greet(_reader, writer):
        writer.write(b"hello")
        writer.close()

    for server, client in ((old, new), (new, old)):
        context = server.server_context(members_only=True)
        async with await asyncio.start_server(greet, "127.0.0.1", 0, ssl=context) as serving:
            address = serving.sockets[0].getsockname()
            reader, writer = await asyncio.open_connection(*address, ssl=client.client_context())
            assert await reader.read() == b"hello"
            writer.close()


async def test_a_slow_first_answer_does_not_set_the_time(tmp_path):
    class Shaking(Others):
        handshake_s = 0.4

        async def ask_machine(self, *question):
            wait_s, self.handshake_s = self.handshake_s, 0
            await asyncio.sleep(wait_s)
            return await super().ask_machine(*question)

    keeper = keeper_among(tmp_path, Shaking(b=(0, 100)))
    async with keeping(keeper):
        clocks = keeper.read()
    assert clocks.cluster - clocks.wall == pytest.approx(100, abs=0.1)


async def test_a_far_machine_is_asked_once_when_it_is_as_quick_as_before(tmp_path, monkeypatch):
    others = Others(b=(0, 0), c=(0, 0))
    monkeypatch.setattr(timekeeper, "uptime", lambda: 0.08 * others.asked)
    keeper, far = keeper_among(tmp_path, others), Machine("b", "b", 7400)
    for asked in (timekeeper.EXCHANGES, timekeeper.EXCHANGES + 1):
        assert await keeper._offset(far) and others.asked == asked


async def test_time_waits_for_an_administrator_if_two_clocks_leapt_in_a_short_stop(tmp_path):
    others = Others(b=(86_400, None), c=(86_400, None))
    keeper, reached = keeper_among(tmp_path, others), time.time() - 60
    async with background(keeper.keep(lambda _folder: asyncio.sleep(0, reached))):
        await until(lambda: others.asked > 10)
        assert keeper.read().cluster is None and "disagree by 24.0 hours" in keeper.problem
        others.leads["b"] = (0, None)
        await until(lambda: keeper.read().cluster)
    assert lead_s(keeper) == pytest.approx(0, abs=5) and not keeper.problem


async def test_so_it_does_if_one_stood_still_through_a_long_stop(tmp_path, monkeypatch):
    """The clocks and logs are those of the test above. The slow machine is then stopped."""
    monkeypatch.setattr(timekeeper, "SETTLED_S", 1.0)
    others = Others(b=(0, None), c=(-86_400, None))
    keeper, reached = keeper_among(tmp_path, others), time.time() - 86_460
    async with background(keeper.keep(lambda _folder: asyncio.sleep(0, reached))):
        await until(lambda: keeper.problem)
        del others.leads["c"]
        stopped = time.time()
        await until(lambda: keeper.read().cluster)
    assert lead_s(keeper) == pytest.approx(0, abs=5) and time.time() > stopped + 0.8


@pytest.mark.parametrize(
    ("wrong_s", "stopped_s"),
    [(86_400, 600), (86_400, 1e6), (-3600, 600), (-1.7e9, 1e6), (-60, 1e6)],
)
async def test_one_wrong_clock_that_the_logs_or_the_others_refute_stops_no_start(
    tmp_path, wrong_s, stopped_s
):
    others = Others(b=(0, None), c=(wrong_s, None))
    async with keeping(keeper_among(tmp_path, others), time.time() - stopped_s) as keeper:
        assert lead_s(keeper) == pytest.approx(0, abs=5)


async def test_logs_that_are_ahead_of_every_clock_keep_their_order_and_raise_an_alarm(tmp_path):
    """Either all clocks were a day fast before the stop, or all are a day slow since."""
    keeper = keeper_among(tmp_path, Others(b=(0, None), c=(0, None)))
    async with keeping(keeper, reached=time.time() + 86_400):
        skew_s = -lead_s(keeper)
    assert skew_s == pytest.approx(-86_400, abs=5)
    assert [*alarms_of(MachineStatus(name="a", clock_skew_s=skew_s))]


@pytest.mark.parametrize(
    ("walls", "bounds", "starts"),
    [
        ([0, 0], [-30, -30, -9000], True),
        ([86_400, 0], [-30, -30, -30], True),  # one fast clock
        ([0, 0], [-30, -30, 3600], False),  # the logs may be ahead, or all clocks are slow
        ([0, 0], [-30, None, -30], False),  # an empty disk, an orderly stop or an older release
        ([0], [-30, -30], True),  # the third has committed nothing without one of these
        ([0], [-30, 3600], False),
        ([0], [-30, None], False),
        ([20], [-30, -30], False),  # the third's clock would decide
        ([86_400, 86_400], [-30, -30, -30], False),  # disputed, if the logs bear that out
        ([-1.7e9, -1.7e9], [-30, -30, -30], False),
    ],
)
async def test_after_a_power_cut_time_starts_without_the_logs_only_if_they_cannot_matter(
    tmp_path, walls, bounds, starts
):
    others = Others(**{name: (wall, None) for name, wall in zip("bc", walls, strict=False)})
    own, *theirs = (bound and time.time() + bound for bound in bounds)
    others.bounds = dict(zip("bc", theirs, strict=False))
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "time-bound").write_text(str(own))
    keeper = keeper_among(tmp_path, others)
    async with background(keeper.keep(lambda _folder: asyncio.Future())):
        await until(lambda: others.asked > 10)
        assert lead_s(keeper) == pytest.approx(0, abs=5) if starts else not keeper.read().cluster


async def test_the_bound_is_ahead_of_cluster_time_and_gone_after_an_orderly_stop(tmp_path):
    keeper = keeper_among(tmp_path, Others(b=(0, None), c=(0, None)))
    async with keeping(keeper, reached=time.time() + 86_400):
        await until(lambda: TimeBound(tmp_path).inherited)
        assert TimeBound(tmp_path).inherited > time.time() + 86_400
    assert TimeBound(tmp_path).inherited is None


@pytest.mark.parametrize("wrong_s", [1500, 86_400, -300])
async def test_one_synchronised_clock_is_believed_against_two_that_are_not(tmp_path, wrong_s):
    others = Others(b=(0, None), c=(-wrong_s, None))
    others.synchronised = "c"
    async with keeping(keeper_among(tmp_path, others), time.time() - 1e6) as keeper:
        assert lead_s(keeper) == pytest.approx(-wrong_s, abs=5)


async def test_just_after_a_boot_time_starts_only_once_a_clock_is_synchronised(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(timekeeper, "BOOTING_S", float("inf"))
    keeper = keeper_among(tmp_path, others := Others(b=(0, None), c=(0, None)))
    async with background(keeper.keep(lambda _folder: asyncio.sleep(0, 0.0))):
        await until(lambda: others.asked > 10)
        assert not keeper.read().cluster
        others.leads["b"], others.synchronised = (-600, None), "b"
        await until(lambda: keeper.read().cluster)
        assert lead_s(keeper) == pytest.approx(-600, abs=5)


async def test_a_restart_is_a_leap_only_if_it_moves_the_time(tmp_path):
    leaps = []
    for lead in (-20, -20, 0):
        keeper = keeper_among(tmp_path, Others(b=(lead, None), c=(lead, None)))
        async with keeping(keeper):
            leaps.append(keeper.read().leapt_at)
    assert leaps[0] == leaps[1] and leaps[2] == pytest.approx(time.time(), abs=5)


async def test_a_machine_hears_of_a_leap_as_it_joins_and_as_it_catches_up(tmp_path):
    others = Others(b=(0, 1e-9), c=(0, 1e-9))
    others.leapt_at = time.time() - 500
    async with keeping(keeper_among(tmp_path, others)) as keeper:
        assert keeper.read().leapt_at == others.leapt_at
        others.leads, others.leapt_at = {"b": (20, 20), "c": (20, 1e-9)}, time.time() + 19
        await until(lambda: keeper.read().leapt_at == others.leapt_at)
        assert lead_s(keeper) == pytest.approx(20, abs=1)


@pytest.mark.parametrize(
    ("first", "then"),
    [
        ({"b": -20}, {"b": -20, "c": 0}),  # the third comes
        ({"b": -20}, {"b": 0}),  # the slow clock is mended
        ({"b": 20}, {"b": 20, "c": 0}),  # it guessed right
        ({"b": 20}, {"b": 20, "c": 40}),  # still no two agree
        ({"b": 3600}, {"b": 3600, "c": 3600}),  # too far to take back
    ],
)
async def test_time_that_two_clocks_disputed_steps_to_what_a_majority_then_agree_on(
    tmp_path, first, then
):
    Clock(tmp_path).adopt(time.time())  # as the last run left it
    others = Others(**{name: (wall, None) for name, wall in first.items()})
    async with keeping(keeper_among(tmp_path, others), time.time() - 60) as keeper:
        started_s, asked = lead_s(keeper), others.asked
        others.leads = {name: (wall, started_s or 1e-9) for name, wall in then.items()}
        await until(lambda: others.asked > asked + 10)
        assert lead_s(keeper) == pytest.approx(0, abs=1)
        assert (keeper.read().leapt_at > time.time() - 10) == (started_s < -1)
