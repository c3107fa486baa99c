"""Faults for `failures.run`, in which feeds take a slower path for a minute and then return."""

import numpy as np

from skywatch.core.intake.intake import Intake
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


def redial(slower_s, told=False):
    """An only connection moves to another node and back. What was on its way still arrives."""

    def fault(world, frames):
        times, stays, floors = frames["server_time"], [], {}
        for number, since, until in ((1, 0, FAILS), (2, FAILS, RETURNS), (3, RETURNS, np.inf)):
            stay, intake = frames[(times > since) & (times <= until)], Intake()
            stay["server_time"] += slower_s * (number == 2)
            stays.append(list(world.take_in(stay, number, since, intake, floors)))
            feeds = np.unique(stay["receiver"])
            floors = dict(zip(feeds.tolist(), intake.floors(feeds), strict=True)) if told else {}
        return [*map(joined, zip(*stays, strict=True))]

    return fault


def known_redial(slower_s):
    return redial(slower_s, told=True)


def rerouted(slower_s):
    """The connection lasts throughout."""

    def fault(world, frames):
        times = frames["server_time"]
        times += (times > FAILS) * np.clip(RETURNS - times, 0, slower_s)
        return healthy(world, frames)

    return fault


CHANGES = second_path, redial, known_redial, rerouted
