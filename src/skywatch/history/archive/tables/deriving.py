"""Three fields of a reception are stored as what they add to the rest of their file.

`clock_step` is the counter's rise from the row before. `first_id` starts the row's run of ids,
which count up in the order of the file; it is null if the last row with the same `server_time` had
the same. `lag_floor` is the feed's floor, from which the lag follows as it did on the ingest node,
and `own_lag_s` is the lag wherever it does not.

Any values come back exactly. offline/views.sql does the same in SQL.
"""

from typing import Final

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array, inner, jit, kernel
from skywatch.core.intake.records import CLOCKED, GPS_CLOCK

_UNITS_PER_S, _LAG_STEPS_PER_S = 1 << 16, 128
_STEP: Final = _UNITS_PER_S // _LAG_STEPS_PER_S
_NONE: Final = -1


def first_ids(receptions: Array) -> Array:
    """For rows in the order of their ids. A run's receivers rise, so sorting by them keeps it."""
    firsts = np.empty(len(receptions), np.int64)
    _find_runs(receptions, firsts)
    return firsts


def reduced(columns: dict[str, Array], firsts: Array, clock: int) -> dict[str, Array | pa.Array]:
    """`columns` lack `id`. They and `firsts` are in the order of the file, after that `clock`."""
    clocks, lags = columns.pop("clock"), columns.pop("lag_s")
    times, count = _codes(columns["server_time"])
    floors, follows = _floors(columns["server_time"], clocks, columns["flags"], lags)
    return columns | {
        "first_id": pa.array(firsts, mask=_are_repeats(firsts, times, count)),
        "clock_step": np.diff(clocks, prepend=clock),
        "lag_floor": pa.array(floors, mask=~follows),
        "own_lag_s": pa.array(lags, mask=follows),
    }


def restored(table: pa.Table) -> pa.Table:
    """With `id`, `clock` and `lag_s`, which files of `archive/2` have already."""
    if "id" in table.column_names:
        return table
    server_times, clocks = table["server_time"].to_numpy(), table["clock_step"].to_numpy().cumsum()
    firsts = table["first_id"].combine_chunks().dictionary_encode()
    runs = firsts.indices.fill_null(_NONE).to_numpy()
    ids = _ids(runs, firsts.dictionary.to_numpy().copy(), *_codes(server_times))
    lags = table["own_lag_s"].fill_null(0).to_numpy().copy()
    floors = _read_only(table["lag_floor"].fill_null(0).to_numpy())
    follows, flags = table["lag_floor"].is_valid().to_numpy(), _read_only(table["flags"].to_numpy())
    _fill_lags(_read_only(server_times), clocks, flags, floors, follows, lags)
    table = table.drop_columns(["first_id", "clock_step", "lag_floor", "own_lag_s"])
    return pa.table(
        [*table.columns, ids, clocks, lags], [*table.column_names, "id", "clock", "lag_s"]
    )


def _read_only(array: Array) -> Array:
    """Arrow's arrays are writable only if it had to copy them, and Numba compiles for each."""
    view = array.view()
    view.flags.writeable = False
    return view


def _codes(times: Array) -> tuple[Array, int]:
    coded = pa.array(times).dictionary_encode()
    return coded.indices.to_numpy(), len(coded.dictionary)


@kernel
def _find_runs(receptions: Array, firsts: Array) -> None:
    for row, reception in enumerate(receptions):
        before = receptions[max(row - 1, 0)]
        goes_on = reception.id == before.id + 1 and reception.receiver >= before.receiver
        firsts[row] = firsts[row - 1] if goes_on else reception.id


@jit
def _are_repeats(firsts: Array, times: Array, count: int) -> Array:
    lasts, repeats = np.full(count, _NONE), np.empty(len(firsts), np.bool_)
    for row in range(len(firsts)):
        last = lasts[times[row]]
        repeats[row], lasts[times[row]] = last != _NONE and firsts[last] == firsts[row], row
    return repeats


@jit
def _ids(runs: Array, next_ids: Array, times: Array, count: int) -> Array:
    lasts, ids = np.zeros(count, np.int32), np.empty(len(runs), np.int64)
    for row in range(len(runs)):
        if runs[row] != _NONE:
            lasts[times[row]] = runs[row]
        ids[row] = next_ids[lasts[times[row]]]
        next_ids[lasts[times[row]]] += 1
    return ids


@jit
def _floors(times: Array, clocks: Array, flags: Array, lags: Array) -> tuple[Array, Array]:
    """A lag is rounded, so a range of floors gives it. Each is kept for as many rows as it can."""
    floors, follows = np.zeros(len(times), np.int64), np.zeros(len(times), np.bool_)
    start, lowest, highest = 0, 0, -1
    for row in range(len(times)):
        steps = lags[row] * _LAG_STEPS_PER_S
        usual = flags[row] & CLOCKED and 0 <= clocks[row] < 1 << 48 and 0 <= times[row] < 2.0**40
        if not (usual and 0 <= steps < 2.0**24 and steps == int(steps)):
            continue
        high = _offset(times[row], clocks[row], flags[row]) - int(steps) * _STEP
        low, follows[row] = high - _STEP + 1, True
        if max(low, lowest) > min(high, highest):
            floors[start:row] = highest
            start, lowest, highest = row, low, high
        lowest, highest = max(low, lowest), min(high, highest)
    floors[start:] = highest
    return floors, follows


@kernel
def _fill_lags(
    times: Array, clocks: Array, flags: Array, floors: Array, follows: Array, lags: Array
) -> None:
    for row in range(len(times)):
        if follows[row]:
            steps = (_offset(times[row], clocks[row], flags[row]) - floors[row]) // _STEP
            lags[row] = steps / _LAG_STEPS_PER_S


@inner
def _offset(time: float, clock: int, flags: int) -> int:
    """The server's time less the receiver's, in whole units."""
    if flags & GPS_CLOCK:
        reading = (clock >> 30) * _UNITS_PER_S + (clock & 0x3FFF_FFFF) * _UNITS_PER_S // 10**9
    else:
        reading = clock * 256 // 46_875  # from 12 MHz
    return int(time * _UNITS_PER_S) - reading
