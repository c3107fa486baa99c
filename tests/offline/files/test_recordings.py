from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skywatch.base.errors import InputError
from skywatch.offline.files.recordings import count_rows, read_frames
from skywatch.offline.files.writer import recording_writer
from tests.testbed.simulator.runs import SMALL, run

LONG, SHORT = "8d40621d58c382d690c8ac2863a7", "5d484fdea248f5"
CLEAN = (
    f"receiver,server_time,clock,signal,frame\n7,1000.5,{2**48 - 1},255,{LONG}\n3,1001,,0,{SHORT}\n"
)
EXPECTED = [(0, 1, 1000.5, 2**48 - 1, 255, LONG), (1, 0, 1001, 0, 0, SHORT)]
COLUMNS = {
    "receiver": ["7", "3"],
    "server_time": [1000.5, 1001],
    "clock": [2**48 - 1, None],
    "signal": [255, 0],
    "frame": [bytes.fromhex(LONG), bytes.fromhex(SHORT)],
}


def read(*paths):
    fields = ["id", "receiver", "server_time", "clock", "signal"]
    return [
        (*frame[fields].tolist(), bytes(frame["data"][: frame["length"]]).hex())
        for frames in read_frames(paths, ["3", "7"])
        for frame in frames
    ]


def dated(zone, second_zone, hour="00"):
    first, second = f"1970-01-01 00:16:40.5{zone}", f"1970-01-01T{hour}:16:41{second_zone}"
    return CLEAN.replace("1000.5", first).replace("1001", second)


def saved(tmp_path, text, name="recording.csv"):
    (tmp_path / name).write_text(text)
    return tmp_path / name


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_long_recording_reads_back_from_several_files(tmp_path, suffix):
    simulation, frames, _ = run(replace(SMALL, other_frames=4))
    paths = [tmp_path / f"{number}.{suffix}" for number in range(3)]
    for path, part in zip(paths, np.split(frames, [100_000, 100_000]), strict=True):
        with recording_writer(path, simulation.ids) as write:
            for piece in np.array_split(part, 3):
                write(piece)

    assert np.array_equal(np.concatenate(list(read_frames(paths, simulation.ids))), frames)
    assert count_rows(paths) == (len(frames) if suffix == "parquet" else None)


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"receiver": [7, 3]},
        {"server_time": pa.array([1_000_500, 1_001_000], pa.timestamp("ms"))},
        {"server_time": pa.array([1_000_500_000, 1_001_000_000], pa.timestamp("us", "+02:00"))},
        {"receiver": pa.array(["7", "3"], pa.large_string()).dictionary_encode()},
        {"clock": [float(2**48 - 1), np.nan]},
        {"clock": pa.array([2**48 - 1, 0], pa.uint64())},
        {"signal": pa.array([255, None], pa.uint8())},
        {"frame": [LONG.upper(), SHORT]},
        {"frame": pa.array([LONG, SHORT], pa.large_string())},
        {"frame": pa.array([LONG, SHORT]).dictionary_encode()},
        {"frame": pa.array(COLUMNS["frame"], pa.large_binary())},
        {"id": [900, 901]},
    ],
)
def test_parquet_columns_may_have_any_fitting_type(tmp_path, changes):
    pq.write_table(pa.table(COLUMNS | changes), tmp_path / "r.parquet")

    assert read(tmp_path / "r.parquet") == EXPECTED


def test_a_recording_may_have_no_clocks_and_frames_of_a_fixed_size(tmp_path):
    frames = pa.array([bytes.fromhex(LONG)] * 2, pa.binary(14))
    table = pa.table(COLUMNS | {"clock": [None, None], "frame": frames})
    pq.write_table(table, tmp_path / "r.parquet")

    assert [(row[3], row[5]) for row in read(tmp_path / "r.parquet")] == [(0, LONG)] * 2


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        CLEAN.upper(),
        "Monday\n\n" + CLEAN.replace(",", ";").replace(".", ",").replace("\n", "\r\n;;;;\r\n"),
        CLEAN.replace(",,", ",NULL,").replace(",255,", ".0,255,"),
        CLEAN.replace(",,", ",0E+00,"),
    ],
)
def test_csv_reads_the_same_however_it_was_saved(tmp_path, text):
    assert read(saved(tmp_path, text)) == EXPECTED


@pytest.mark.parametrize(
    ("row", "warning"),
    [
        (f"9,1000.6,1,1,{LONG}", "row 3: receiver '9' is not in the list"),
        (f"7,1000.6,1,1,{LONG[:-1]}x", "row 3: frame"),
        (f"7,1000.6,1,1,{LONG[:-2]}", "row 3: frame"),
        ("7,1000.6,1,1,", "row 3: frame is empty"),
    ],
)
def test_a_row_that_ingest_would_refuse_is_skipped_aloud(tmp_path, caplog, row, warning):
    rows = read(saved(tmp_path, CLEAN.replace("\n3,", f"\n{row}\n3,")))

    assert rows == [EXPECTED[0], (2, *EXPECTED[1][1:])]
    assert warning in caplog.text


def test_dates_with_their_zones_are_read(tmp_path):
    assert read(saved(tmp_path, dated("Z", "+02:00", hour="02"))) == EXPECTED


def test_an_exponent_is_exact_beside_numbers_with_more_digits(tmp_path):
    clocks = "3.413661896e+11", "341366189612"
    rows = [f"7,1000.5,{clock},9,5d4840d6000000" for clock in clocks]
    path = saved(tmp_path, "\n".join(["receiver,server_time,clock,signal,frame", *rows]))

    assert next(read_frames([path], ["7"]))["clock"].tolist() == [341366189600, 341366189612]


def test_hex_digits_in_a_column_of_bytes_are_read_as_hex(tmp_path):
    frames = [b"5d4840d6000000", b"8d40621d58c382d690c8ac2863a7"]
    columns = {"receiver": "7", "server_time": 1000.5, "clock": 0, "signal": 9}
    rows = [columns | {"frame": frame} for frame in frames]
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "recording.parquet")

    read = next(read_frames([path], ["7"]))
    assert [bytes(each["data"][: each["length"]]).hex().encode() for each in read] == frames


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (CLEAN.replace("1001", "noon"), "row 3: server_time 'noon' is not a plain number"),
        (CLEAN.replace("1001", "1790000000000"), "row 3: server_time .* is not between"),
        (CLEAN.replace("1000.5", "0.5"), "row 2: server_time '0.5' is not Unix seconds"),
        (CLEAN.replace("1001", "5"), "row 3: server_time '5' is over .* before"),
        (CLEAN.replace(",,", ",2.81475E+14,"), "row 3: clock .* rounded by a spreadsheet"),
        (CLEAN.replace(",255,", ",-3.5,"), "row 2: signal '-3.5' is not between 0 and 255"),
        (CLEAN.replace("\n7", "\nx").replace("\n3", "\ny"), "no row of this file can be used"),
        (CLEAN.replace(",255,", ",0.25,"), "row 2: signal '0.25' is not whole"),
        (CLEAN.replace(",,", ",83.25,"), "row 3: clock '83.25' is not whole"),
        (dated("", ""), "row 2: server_time '1970-01-01 00:16:40.5' is not a date with its time"),
        (dated("Z", "Z").replace("01-01", "13-01"), "server_time has a bad date"),
        (CLEAN.replace("signal", "rssi"), "has no column signal"),
        ("PAR1 and no more", "damaged Parquet"),
    ],
)
def test_an_error_names_the_file_row_and_cause(tmp_path, text, cause):
    with pytest.raises(InputError, match=f"recording.csv.* {cause}"):
        read(saved(tmp_path, text))


def test_files_in_the_wrong_order_are_refused(tmp_path):
    later = saved(tmp_path, CLEAN.replace(",10", ",90"), "later.csv")

    with pytest.raises(InputError, match=r"recording\.csv, row 2.* in time order"):
        read(later, saved(tmp_path, CLEAN))


def test_an_interrupted_write_leaves_the_old_file(tmp_path):
    path = saved(tmp_path, CLEAN)

    with pytest.raises(KeyboardInterrupt), recording_writer(path, []):
        raise KeyboardInterrupt
    assert list(tmp_path.iterdir()) == [path] and read(path) == EXPECTED


@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_times_that_were_saved_as_float32_are_refused(tmp_path, kind):
    columns = {key: values[:1] * 500 for key, values in COLUMNS.items()}
    columns["server_time"] = (1.79e9 + np.arange(500)).astype("f4").astype(kind)
    pq.write_table(pa.table(columns), tmp_path / "r.parquet")

    with pytest.raises(InputError, match="server_time was saved as float32"):
        read(tmp_path / "r.parquet")


@pytest.mark.parametrize("kind", ["f4", "f8", "i8"])
def test_clocks_that_were_saved_as_float32_are_refused(tmp_path, kind):
    columns = {key: values[:1] * 500 for key, values in COLUMNS.items()}
    clocks = 10**11 + 6_000_001 * np.arange(500)
    pq.write_table(pa.table(columns | {"clock": clocks.astype("f8")}), tmp_path / "r.parquet")
    assert len(read(tmp_path / "r.parquet")) == 500
    columns["clock"] = clocks.astype("f4").astype(kind)
    pq.write_table(pa.table(columns), tmp_path / "r.parquet")

    with pytest.raises(InputError, match="clock was saved as float32"):
        read(tmp_path / "r.parquet")


@pytest.mark.parametrize(("step_s", "clock"), [(1, None), (5, None), (60, 77), (10, None), (60, 0)])
def test_times_too_coarse_to_date_frames_with_no_counter_are_refused(tmp_path, step_s, clock):
    columns = {key: values[:1] * 500 for key, values in COLUMNS.items()}
    columns |= {"server_time": (1.79e9 + np.arange(500)) // step_s * step_s, "clock": [clock] * 500}
    pq.write_table(pa.table(columns), tmp_path / "r.parquet")

    if clock or step_s <= 5:
        assert len(read(tmp_path / "r.parquet")) == 500
    else:
        with pytest.raises(InputError, match=f"server_time is rounded to steps of {step_s} s"):
            read(tmp_path / "r.parquet")
