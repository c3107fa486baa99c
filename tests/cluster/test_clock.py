import asyncio
import time

import pytest

from skywatch.cluster.clock import SLEW_S_PER_S, Clock
from skywatch.cluster.config import Config, Machine
from skywatch.cluster.health import Clocks, MachineStatus
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.supervision import timekeeper
from skywatch.cluster.supervision.survey import alarms_of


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
        self.leads = leads

    async def ask_machine(self, machine, _path, _kind):
        if machine.name not in self.leads:
            return None
        wall, cluster = self.leads[machine.name]
        return Clocks(time.time() + wall, cluster and time.time() + cluster)


def keeper_among(folder, others):
    layout = plan([Machine(name, name, 7400) for name in "abc"], 1)
    config = Config(folder=folder, layout=layout, password="", machine="a")
    return timekeeper.Timekeeper(lambda: config, others)


async def test_a_machine_with_a_wrong_clock_joins_on_cluster_time_and_raises_an_alarm(tmp_path):
    keeper = keeper_among(tmp_path, Others(b=(-300, -300)))
    await keeper.set()
    clocks = keeper.read()
    skew_s = clocks.wall - clocks.cluster
    assert skew_s == pytest.approx(300, abs=1)
    (alarm,) = alarms_of(MachineStatus(name="a", clock_skew_s=skew_s))
    assert "from cluster time" in alarm


async def test_two_new_machines_that_disagree_wait_for_the_third(tmp_path):
    others = Others(b=(300, None))
    keeper = keeper_among(tmp_path, others)
    setting = asyncio.create_task(keeper.set())
    await asyncio.sleep(0.1)
    assert keeper.read().cluster is None
    others.leads["c"] = (300, None)
    await setting
    assert keeper.read().cluster - time.time() == pytest.approx(300, abs=1)


async def test_a_slow_first_answer_does_not_set_the_time(tmp_path):
    class Shaking(Others):
        handshake_s = 0.4

        async def ask_machine(self, *question):
            wait_s, self.handshake_s = self.handshake_s, 0
            await asyncio.sleep(wait_s)
            return await super().ask_machine(*question)

    keeper = keeper_among(tmp_path, Shaking(b=(0, 100)))
    await keeper.set()
    clocks = keeper.read()
    assert clocks.cluster - clocks.wall == pytest.approx(100, abs=0.1)
