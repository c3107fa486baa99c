"""Faults for `failures.run`, in which feeds take a slower path for a minute and then return."""

import numpy as np

from skywatch.core.intake.records import joined
from tests.core.engine.failures import FAILS, RETURNS, cut_off, healthy
from tests.core.engine.test_promises import BREACHES

WRONG = {
    "order": """
        select distinct a.id from paired a join paired b using (aircraft)
        where b.seq < a.seq and b.sent > a.sent and b.seen >= a.seen + 0.1""",
    "spare": "from counts where judged > sent",
    "missing": BREACHES["no verdict"],
    "after_seq": f"select distinct id from ({BREACHES['a wrong after_seq']})",
    "alerts": "from alerts",
}


def second_path(slower_s):
    """Of two connections, the faster one's node is cut off."""

    def fault(world, frames):
        slow = frames.copy()
        slow["server_time"] += slower_s
        slow["id"] += len(world.frames)
        paths = cut_off(world, frames), world.take_in(slow, connection=2)
        return [*map(joined, zip(*paths, strict=True))]

    return fault


def redial(slower_s):
    """An only connection moves to another node and back. What was on its way still arrives."""

    def fault(world, frames):
        times, stays = frames["server_time"], []
        for number, since, until in ((1, 0, FAILS), (2, FAILS, RETURNS), (3, RETURNS, np.inf)):
            stay = frames[(times > since) & (times <= until)]
            stay["server_time"] += slower_s * (number == 2)
            stays.append(world.take_in(stay, number, since))
        return [*map(joined, zip(*stays, strict=True))]

    return fault


def rerouted(slower_s):
    """The connection lasts throughout."""

    def fault(world, frames):
        times = frames["server_time"]
        times += (times > FAILS) * np.clip(RETURNS - times, 0, slower_s)
        return healthy(world, frames)

    return fault


CHANGES = second_path, redial, rerouted
