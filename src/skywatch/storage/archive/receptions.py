"""Reception logs' entries as tables, and back.

A part spans all the reception logs, so that a message's copies share one dictionary entry for its
bytes. Each log's rows are sorted by receiver, which makes clocks, times and ids nearly sequential.
"""

import asyncio
import heapq
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Final, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch
from skywatch.formats.receptions import Header, decode_header, decode_parts, encode_entry
from skywatch.storage.archive.frames import addresses_of, frame_column, heads_and_bodies
from skywatch.storage.archive.parts import Row, Tables, entries_table, rows_of

FORMAT: Final = "archived-receptions/1"
_T = TypeVar("_T")


def to_tables(rows: list[Row], receiver_ids: Sequence[str]) -> Tables:
    parts, uptimes = zip(*(decode_parts(row.data) for row in rows), strict=True)
    by_log = defaultdict[str, list[Array]](list)
    for row, each in zip(rows, parts, strict=True):
        by_log[row.log] += each
    receptions = join([_sorted(join(arrays)) for arrays in by_log.values()])
    headers = [row._replace(data=pack(FORMAT, decode_header(row.data))) for row in rows]
    names = pa.array(receiver_ids, pa.string())
    return {
        "entries": entries_table(headers),
        "receptions": _receptions_table(receptions, names),
        "beats": _uptimes_table(list(uptimes), names),
    }


def only_aircraft(tables: Tables, addresses: Array) -> Tables:
    kept = tables["receptions"]
    kept = kept.filter(np.isin(addresses_of(kept["frame"]), addresses))
    frames = _dictionary(kept["frame"].cast(pa.binary()).combine_chunks())
    kept = kept.set_column(kept.column_names.index("frame"), "frame", frames)
    uptimes = tables["beats"] if len(addresses) else tables["beats"].slice(0, 0)
    return tables | {"receptions": kept, "beats": uptimes}


class OpenReceptions:
    """A part, ready to give any of its entries, with the receptions of the kept aircraft."""

    def __init__(self, tables: Tables, keep: Keep | None = None) -> None:
        self.rows = rows_of(tables["entries"])
        table = tables["receptions"]
        if keep:
            table = table.filter(keep(addresses_of(table["frame"])))
        receptions = _records(table, RECEPTION)
        receptions["head"], receptions["body"] = heads_and_bodies(table["frame"])
        self._receptions = receptions.take(np.argsort(receptions["id"], kind="stable"))
        self._ids = self._receptions["id"].copy()
        entries = tables["beats"]["entry"].to_numpy()
        order = np.argsort(entries, kind="stable")
        self._uptimes, self._entries = _records(tables["beats"], UPTIME).take(order), entries[order]

    def batch(self, index: int) -> tuple[Header, Batch]:
        header = unpack(FORMAT, self.rows[index].data, Header)
        ids = np.searchsorted(self._ids, [header.first_id, header.first_id + header.count])
        uptimes = np.searchsorted(self._entries, [index, index + 1])
        return header, Batch(self._receptions[slice(*ids)], self._uptimes[slice(*uptimes)])

    def payload(self, index: int) -> bytes:
        return encode_entry(*self.batch(index), shards=1)


async def merge_by_time(
    sources: Sequence[AsyncIterator[_T]], time_of: Callable[[_T], float]
) -> AsyncIterator[_T]:
    """`heapq.merge` for asynchronous sources."""
    firsts = await asyncio.gather(*(anext(source, None) for source in sources))
    heap = [(time_of(item), i, item) for i, item in enumerate(firsts) if item is not None]
    heapq.heapify(heap)
    while heap:
        _, i, item = heapq.heappop(heap)
        yield item
        if (following := await anext(sources[i], None)) is not None:
            heapq.heappush(heap, (time_of(following), i, following))


def _sorted(receptions: Array) -> Array:
    """One log's at a time, since those fit in the processor's cache."""
    return receptions.take(_by_receiver(receptions, np.argsort(receptions["id"], kind="stable")))


def _receptions_table(receptions: Array, names: pa.Array) -> pa.Table:
    return pa.table(
        {
            "id": receptions["id"],
            **_receiver_columns(receptions, names),
            "server_time": receptions["server_time"],
            "clock": receptions["clock"].astype(np.float64),  # exact, and a fifth smaller
            "signal": receptions["signal"],
            "frame": _dictionary(frame_column(receptions).cast(pa.binary())),
            "lag_s": receptions["lag_s"],
            "flags": receptions["flags"],
        }
    )


def _uptimes_table(each_entrys: list[Array], names: pa.Array) -> pa.Table:
    uptimes = join(each_entrys)
    entries = np.repeat(np.arange(len(each_entrys)), list(map(len, each_entrys)))
    order = _by_receiver(uptimes, np.arange(len(uptimes)))
    uptimes = uptimes.take(order)
    times = {name: uptimes[name] for name in ("since", "through")}
    return pa.table({**_receiver_columns(uptimes, names), **times, "entry": entries[order]})


def _by_receiver(records: Array, order: Array) -> Array:
    """`order`, regrouped by receiver. NumPy sorts 16-bit keys by radix, several times faster."""
    return order[np.argsort(records["receiver"].astype(np.uint16)[order], kind="stable")]


def _receiver_columns(records: Array, names: pa.Array) -> dict[str, pa.Array]:
    rows = pa.array(records["receiver"])
    return {"receiver": pa.DictionaryArray.from_arrays(rows, names), "receiver_row": rows}


def _dictionary(frames: pa.Array) -> pa.Array:
    """Sorted, so that each aircraft's messages lie together and compress."""
    coded = frames.dictionary_encode()
    order = pc.sort_indices(coded.dictionary).to_numpy()
    places = np.empty(len(order), np.int32)
    places[order] = np.arange(len(order))
    indices = places[coded.indices.to_numpy()]
    return pa.DictionaryArray.from_arrays(indices, coded.dictionary.take(order))


def _records(table: pa.Table, dtype: np.dtype[np.void]) -> Array:
    records = np.zeros(len(table), dtype)
    for name in set(dtype.names or ()) & set(table.column_names):
        records[name] = table["receiver_row" if name == "receiver" else name].to_numpy()
    return records
