"""What shards that lag do to learning, on a virtual clock: false incidents, and clean verdicts.

python benchmarks/lagging_shards.py --lagging 8 --behind-s 20
"""

import asyncio
from collections import Counter, deque
from functools import partial

import click
import numpy as np

from skywatch.cluster.logs import Shard
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.intake import Intake
from skywatch.core.learning.teacher import Calibrator
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.scoring.training import FOR_CALIBRATOR, Receiver, Sender
from skywatch.storage.log import Inbox, Message
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import START, Simulation

SHARDS, SECONDS, LEARNING_S = 9, 110, 50
FALLING = 0.4  # seconds a second, until they are as far behind as was asked


class Bus:
    def __init__(self):
        self.inbox, self.now = Inbox(), START

    async def publish(self, subject, data):
        if subject == FOR_CALIBRATOR:
            self.inbox.put(Message(subject, data))


def ticks(simulation):
    intake = Intake()
    for second in simulation:
        times = (second.until - 1 + 0.2 * np.arange(1, 6)).round(3)
        parts = np.split(second.frames, second.frames["server_time"].searchsorted(times, "right"))
        for now, frames in zip(times.tolist(), parts, strict=False):
            yield now, intake.take(frames, now)


def is_of(shard, addresses):
    return shard_of(addresses, SHARDS) == shard


async def measure(scenario, lagging, behind_s):
    simulation, bus, counts = Simulation(scenario), Bus(), Counter()
    models = [(0.0, Model.blank(make_sites(*simulation.listed)))]  # and when each was made
    calibrator, receiver = Calibrator(models[0][1]), Receiver(bus.inbox)
    shards = [
        (Engine(), Sender(bus, Shard(0, index, SHARDS), lambda: bus.now), deque())
        for index in range(SHARDS)
    ]
    for bus.now, batch in ticks(simulation):
        for index, (engine, sender, waiting) in enumerate(shards):
            waiting.append((bus.now, batch.only(partial(is_of, index))))
            kind = "lagging" if index >= SHARDS - lagging else "prompt"
            lag_s = min(behind_s, FALLING * (bus.now - START)) * (kind == "lagging")
            while waiting and waiting[0][0] <= bus.now - lag_s:
                now, own = waiting.popleft()
                model = next(model for made, model in reversed(models) if made <= now)
                outcome, training = engine.tick(own, model, now, bus.now)
                await sender.send(now, model.sites, training, engine.listening.spans)
                counts["incidents"] += sum(each.state == "opened" for each in outcome.incidents)
                if now > START + LEARNING_S:
                    counts[kind] += len(outcome.verdicts)
                    counts[kind, "clean"] += np.sum(outcome.verdicts["verdict"] == Verdict.CLEAN)
        model = models[-1][1]
        for training, spans in (notes := receiver.drain(scenario.receivers)):
            calibrator.observe(training, spans, model)
        if notes and receiver.now >= calibrator.due:
            models.append((receiver.now, model.with_parts(**calibrator.publish(receiver.now))))
    return counts


@click.command(help=__doc__)
@click.option("--lagging", type=click.IntRange(0, SHARDS), default=8, help="Of nine shards.")
@click.option("--behind-s", default=20.0)
@click.option("--seed", default=0)
def main(lagging, behind_s, seed):
    size = {"receivers": 5000, "aircraft": 3000, "copies": 12, "other_frames": 0}
    scenario = Scenario(seed=seed, duration_s=SECONDS, **size)
    counts = asyncio.run(measure(scenario, lagging, behind_s))
    kinds = [kind for kind in ("prompt", "lagging") if counts[kind]]
    clean = ", ".join(f"{counts[kind, 'clean'] / counts[kind]:.1%} if {kind}" for kind in kinds)
    click.echo(f"{counts['incidents']} false incidents; clean: {clean}")


if __name__ == "__main__":
    main()
