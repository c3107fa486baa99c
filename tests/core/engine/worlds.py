"""Simulated worlds as the engine meets them: through ingest nodes, one tick at a time."""

import functools
from dataclasses import replace

import numpy as np
import pyarrow as pa

from skywatch.base.records import join
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.scenario import SCENARIOS, Attack, Spoof
from skywatch.testbed.simulator.simulation import START, Simulation
from skywatch.testbed.simulator.squitter import position_body
from tests.core.intake.streams import with_parity

DRAIN_S = 25
FROZEN = replace(
    SCENARIOS["mixed"],
    **{"receivers": 50, "aircraft": 120, "copies": 8, "duration_s": 150, "quiet_s": 15},
    **{"other_frames": 1, "slow_fixes": 0.3, "attacks_per_minute": 40, "attack_s": 45},
    attacks=(Attack(Spoof.FROZEN),),
)


class World:
    def __init__(self, scenario):
        simulation = Simulation(scenario)
        seconds = list(simulation)
        self.frames = join([second.frames for second in seconds])
        self.messages = join([second.messages for second in seconds])
        self.model = Model.blank(make_sites(*simulation.listed))
        count = round((scenario.duration_s + DRAIN_S) / TICK_S)
        self.times = (START + TICK_S * np.arange(1, count + 1)).round(3)

    def take_in(self, frames, connection=0, connected=None, intake=None):
        """Each tick's batch, from an ingest node that sees these frames."""
        frames, intake = (
            frames[np.argsort(frames["server_time"], kind="stable")],
            intake or Intake(),
        )
        for feed in np.unique(frames["receiver"]) if connected else ():
            intake.reconnected(feed, connected)
        ends = frames["server_time"].searchsorted(self.times, "right")
        for now, part in zip(self.times, np.split(frames, ends), strict=False):
            batch = intake.take(part, now)
            batch.receptions["connection"] = connection
            yield batch


def repeating(world, offsets_km):
    """From 30 s on, every other aircraft claims these offsets from where it then was."""
    messages, rng = world.messages, np.random.default_rng(0)
    bodies, begun = messages["body"].copy(), messages["time"] > START + 30
    for flight in np.unique(messages["flight"][begun])[::2]:
        rows = np.flatnonzero(begun & (messages["flight"] == flight))
        lat, lon, alt_m = messages[["lat", "lon", "true_alt_m"]][rows[0]].item()
        for row, (east, north) in zip(rows, offsets_km(rng, len(rows)), strict=True):
            odd = int(bodies[row]) >> 34 & 1
            messages["body"][row] = position_body(
                11, lat + north / 111, lon + east / 72, alt_m, odd
            )
    return _as_claimed(world, bodies)


def replaying(world, lap):
    """From 55 s on, every other aircraft sends its last `lap` messages again and again."""
    messages, bodies = world.messages, world.messages["body"].copy()
    for flight in np.unique(messages["flight"])[::2]:
        rows = np.flatnonzero(messages["flight"] == flight)
        honest, replayed = np.split(rows, [np.sum(messages["time"][rows] < START + 55)])
        if len(honest) >= lap:
            messages["body"][replayed] = np.resize(bodies[honest[-lap:]], len(replayed))
            messages["error_m"][replayed] = np.inf
    return _as_claimed(world, bodies)


def _as_claimed(world, bodies):
    """Gives the frames from 30 s on their messages' new bytes, in place of these."""
    messages, frames, begun = world.messages, world.frames, world.messages["time"] > START + 30
    pairs = zip(messages["head"].tolist(), bodies.tolist(), strict=True)
    originals = [(head << 56 | body).to_bytes(11) for head, body in pairs]
    rows = {each: row for row, each in enumerate(originals)}
    # Frames cannot tell two sendings apart, so both get the last one's new bytes, or neither does.
    lasts = np.array([rows[each] for each in originals])
    messages["body"][lasts[~begun]] = bodies[~begun]
    messages["body"] = messages["body"][lasts]
    signed = functools.cache(lambda head, body: list(with_parity((head << 56 | body).to_bytes(11))))
    for data in frames["data"][frames["server_time"].searchsorted(START + 30) :]:
        row = rows.get(data[:11].tobytes())
        if row is not None and messages["body"][row] != bodies[row]:
            data[:] = signed(int(messages["head"][row]), int(messages["body"][row]))
    return world


def wobbling(rng, count):
    """It hovers, so its bytes come back with others in between."""
    return rng.normal(0, rng.uniform(0.002, 0.01), (count, 2))


def looping(_, count):
    """One lap in 20 messages."""
    angles = 2 * np.pi * np.arange(count) / 20
    return 0.5 * np.stack([np.sin(angles), np.cos(angles)], axis=1)


def table(records):
    """For DuckDB, which can then join the truth with what the engine said."""
    names = [name for name in records.dtype.names if not records.dtype[name].shape]
    return pa.table({name: np.ascontiguousarray(records[name]) for name in names})
