"""A run's files: what the detector may see, and the truth beside it."""

import contextlib
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.core.model.sites import make_sites
from skywatch.offline.files.receivers import Receivers, write_receivers
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.simulator.attacks import Episode, Outage
from skywatch.testbed.simulator.faults import FAULT
from skywatch.testbed.simulator.flight import MESSAGE
from skywatch.testbed.simulator.simulation import Simulation
from skywatch.testbed.simulator.sources import TrueSource
from skywatch.testbed.simulator.spells import TrueSpell

_FORMAT = "truth/2"
_ADDED = {"truth/1": ("mishap", "forgery"), _FORMAT: ()}
"""The columns that each readable format lacks, and that are all zero in it."""
_UNSAVED = ("velocity", "key", "power_db", "antenna", "timed", "chatters", "other")
_MESSAGE_COLUMNS = [n for n in MESSAGE.names or () if n not in _UNSAVED]
_RECEIVER_COLUMNS = [
    *("lat", "lon", "alt_m", "flaw", "clock", "drift", "noise_s", "clock_offset_s"),
    *("range_m", "reliability", "floor_dbfs", "compression", "flush_s", "delay_s"),
]


class Truth(NamedTuple):
    messages: pa.Table  # MESSAGE's columns
    episodes: list[Episode]
    faults: Array  # FAULT
    ids: list[str]
    trained: float  # the Unix time at which the quiet start of the run ends


class _Run(msgspec.Struct):
    format: str
    trained: float
    episodes: list[Episode]
    scenario: str
    outages: list[Outage] = []
    sources: list[TrueSource] = []
    spells: list[TrueSpell] = []


def columns(rows: Array, names: list[str] = _MESSAGE_COLUMNS) -> pa.Table:
    return pa.table({name: rows[name] for name in names})


def truth_of(simulation: Simulation, messages: pa.Table) -> Truth:
    trained = simulation.start + simulation.scenario.quiet_s
    return Truth(messages, simulation.episodes, simulation.faults, simulation.ids, trained)


def write_world(folder: Path, simulation: Simulation) -> None:
    """Write receivers.csv and operators.geojson."""
    folder.mkdir(parents=True, exist_ok=True)
    receivers = Receivers(make_sites(*simulation.listed), simulation.uuids)
    write_receivers(folder / "receivers.csv", receivers)
    (folder / "operators.geojson").write_text(json.dumps(simulation.operators) + "\n")


@contextlib.contextmanager
def truth_writer(folder: Path, simulation: Simulation) -> Iterator[Callable[[Array], None]]:
    """Gives a function that takes each second's messages, and fills `folder`/truth."""
    folder = folder / "truth"
    folder.mkdir(parents=True, exist_ok=True)
    nothing = columns(np.zeros(0, MESSAGE))
    with table_writer(folder / "messages.parquet", nothing.schema) as write:
        yield lambda messages: write(columns(messages))
    truth = truth_of(simulation, nothing)
    receivers = columns(simulation.receivers, _RECEIVER_COLUMNS).add_column(0, "id", [truth.ids])
    pq.write_table(receivers, folder / "receivers.parquet")
    pq.write_table(columns(truth.faults, list(FAULT.names or ())), folder / "faults.parquet")
    struck = simulation.outages, simulation.sources, simulation.spells
    run = _Run(_FORMAT, truth.trained, truth.episodes, repr(simulation.scenario), *struck)
    (folder / "run.json").write_bytes(msgspec.json.encode(run))


def read_truth(folder: Path) -> Truth:
    folder = folder / "truth"
    try:
        run = msgspec.json.decode((folder / "run.json").read_bytes(), type=_Run)
    except msgspec.DecodeError as error:
        raise FormatError(f"{folder / 'run.json'} is not {_FORMAT}: {error}") from error
    if run.format not in _ADDED:
        raise FormatError(f"{folder} is {run.format}, and this release reads {_FORMAT}")
    saved = pq.read_table(folder / "faults.parquet")
    faults = np.zeros(len(saved), FAULT)
    for name in saved.column_names:
        faults[name] = saved[name]
    ids = pq.read_table(folder / "receivers.parquet")["id"].to_pylist()
    messages = pq.read_table(folder / "messages.parquet")
    for name in _ADDED[run.format]:
        messages = messages.append_column(name, [np.zeros(len(messages), MESSAGE[name])])
    return Truth(messages, run.episodes, faults, ids, run.trained)
