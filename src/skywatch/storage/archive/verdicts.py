"""Shard logs' entries as tables, and back."""

from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.core.engine.outcome import Verdict
from skywatch.formats.routes import Recipients
from skywatch.formats.tick import Progress, Tick, encode_tick
from skywatch.storage.archive.frames import addresses_of, frame_column, heads_and_bodies
from skywatch.storage.archive.parts import Row, Tables, entries_table, rows_of

FORMAT: Final = "archived-tick/1"
_LABELS = pa.array([verdict.name.lower() for verdict in sorted(Verdict)])
_RECODED = ("head", "body", "verdict", "used")
_USUALLY_EQUAL = {"route_lat": "lat", "route_lon": "lon"}  # stored as null when they are


class _Begun(Struct):
    """Decodes a Tick's first field, and skips the rest."""

    progress: Progress


def to_tables(rows: list[Row], ticks: list[Tick]) -> Tables:
    """`ticks` are the rows, decoded."""
    rests = (pack(FORMAT, _emptied(tick)) for tick in ticks)
    rows = [row._replace(data=rest) for row, rest in zip(rows, rests, strict=True)]
    outcomes = [tick.outcome for tick in ticks]
    verdicts = join([outcome.verdicts for outcome in outcomes])
    counts = np.array([len(outcome.verdicts) for outcome in outcomes])
    entries = np.repeat(np.arange(len(outcomes), dtype=np.int32), counts)
    addresses, aircraft = np.unique(verdicts["head"] & 0xFFFFFF, return_inverse=True)
    columns = {
        "aircraft": _coded(aircraft, [f"{address:06x}" for address in addresses.tolist()]),
        "verdict": pa.DictionaryArray.from_arrays(verdicts["verdict"].astype(np.int8), _LABELS),
        "frame": frame_column(verdicts),
        "issued": np.array([outcome.issued for outcome in outcomes])[entries],
        "model": _coded(entries, [outcome.model for outcome in outcomes]),
        "receptions": pa.ListArray.from_arrays(
            np.append(0, np.cumsum(verdicts["used"])).astype(np.int32),
            np.concatenate([outcome.receptions for outcome in outcomes]),
        ),
        **{name: _column(verdicts, name) for name in _plain_fields(verdicts)},
        "entry": entries,
        "place": (np.arange(len(entries)) - (np.cumsum(counts) - counts)[entries]).astype(np.int32),
    }
    table = pa.table(columns).take(np.argsort(aircraft, kind="stable"))
    return {"entries": entries_table(rows), "verdicts": table}


def only_aircraft(tables: Tables, addresses: Array) -> Tables:
    rows = []
    for row in rows_of(tables["entries"]):
        tick = unpack(FORMAT, row.data, Tick)
        routes = replace(tick.routes, verdicts=Recipients([], [0], tick.routes.verdicts.rows[:0]))
        rows.append(row._replace(data=pack(FORMAT, replace(tick, routes=routes))))
    kept = tables["verdicts"].filter(np.isin(addresses_of(tables["verdicts"]["frame"]), addresses))
    plain = [_decoded(column) for column in kept.columns]
    return {"entries": entries_table(rows), "verdicts": pa.table(plain, kept.column_names)}


class OpenVerdicts:
    """A part, ready to give any of its entries."""

    def __init__(self, tables: Tables) -> None:
        self.rows = rows_of(tables["entries"])
        table = tables["verdicts"]
        keys = table["entry"].to_numpy().astype(np.int64) << 32 | table["place"].to_numpy()
        table = table.take(np.argsort(keys))
        self._entries = table["entry"].to_numpy()
        self._receptions = pc.list_flatten(table["receptions"]).to_numpy()
        dtype = unpack(FORMAT, self.rows[0].data, Tick).outcome.verdicts.dtype
        self._verdicts = verdicts = np.zeros(len(table), dtype)
        for name in _plain_fields(verdicts):
            if name in _USUALLY_EQUAL:
                usual = table[_USUALLY_EQUAL[name]].cast(pa.float32(), safe=False)
                verdicts[name] = pc.coalesce(table[name], usual).to_numpy()
            else:
                verdicts[name] = table[name].to_numpy()
        verdicts["head"], verdicts["body"] = heads_and_bodies(table["frame"])
        verdicts["verdict"] = pc.index_in(_decoded(table["verdict"]), _LABELS).to_numpy()
        verdicts["used"] = pc.list_value_length(table["receptions"]).to_numpy()
        self._starts = np.append(0, np.cumsum(verdicts["used"], dtype=np.int64))

    def payload(self, index: int) -> bytes:
        tick = unpack(FORMAT, self.rows[index].data, Tick)
        first, end = np.searchsorted(self._entries, [index, index + 1])
        receptions = self._receptions[self._starts[first] : self._starts[end]]
        outcome = replace(tick.outcome, verdicts=self._verdicts[first:end], receptions=receptions)
        return encode_tick(replace(tick, outcome=outcome))


def progress_of(row: Row) -> Progress:
    """From a row of the `entries` table."""
    return unpack(FORMAT, row.data, _Begun).progress


def _emptied(tick: Tick) -> Tick:
    verdicts, receptions = tick.outcome.verdicts[:0], tick.outcome.receptions[:0]
    return replace(tick, outcome=replace(tick.outcome, verdicts=verdicts, receptions=receptions))


def _plain_fields(verdicts: Array) -> list[str]:
    return [name for name in verdicts.dtype.names or () if name not in _RECODED]


def _column(verdicts: Array, name: str) -> pa.Array:
    values = verdicts[name].copy()
    if name not in _USUALLY_EQUAL:
        return pa.array(values)
    return pa.array(values, mask=values == verdicts[_USUALLY_EQUAL[name]].astype(np.float32))


def _coded(indices: Array, values: list[str]) -> pa.Array:
    coded = pa.array(values, pa.string()).dictionary_encode()
    return pa.DictionaryArray.from_arrays(coded.indices.take(indices), coded.dictionary)


def _decoded(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Without its dictionary, which would keep the values of rows that are gone."""
    return column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column
