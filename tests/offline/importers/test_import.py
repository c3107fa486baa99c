import csv
import gzip
import json
import os
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import zstandard
from click.testing import CliRunner

from skywatch.base.errors import InputError
from skywatch.cli import main
from skywatch.core.intake.records import FRAME
from skywatch.offline.importers import captures
from skywatch.offline.importers.captures import read_capture
from skywatch.offline.importers.merging import merge_captures
from skywatch.testbed.simulator.beast import encode
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.simulation import START
from tests.support.data import real_data
from tests.testbed.simulator.runs import SMALL, run, skywatch


def scored(folder):
    receivers = folder / "receivers.csv"
    skywatch("score", folder / "recording.parquet", "--receivers", receivers, "--out", folder)
    return pq.read_table(folder / "verdicts.parquet").to_pylist()


def test_a_real_capture_keeps_its_frames_and_its_pace(tmp_path):
    capture = real_data("beast/raw_adsb_20260107_080224.bin")
    skywatch("import", "beast", capture, "--site", 60.32, 24.83, 50, "--out", tmp_path)
    times = pq.read_table(tmp_path / "recording.parquet")["server_time"].to_numpy()
    verdicts = scored(tmp_path)

    assert len(times) == 109_285
    assert times[-1] - times[0] == pytest.approx(900, abs=2)
    assert sum(v["revision"] == 0 for v in verdicts) >= 0.99 * 6673
    assert {v["verdict"] for v in verdicts} == {"insufficient_coverage"}


@pytest.mark.parametrize(("gps", "second"), [(False, 12_000_000), (True, 1 << 30)])
def test_no_time_passes_over_a_restart_or_a_frame_with_no_clock(tmp_path, gps, second):
    frames = np.zeros(6, FRAME)
    frames["length"], frames["clock"] = 7, np.array([50, 52, 0, 53, 1, 4]) * second
    (tmp_path / "capture").write_bytes(encode(frames)[0].tobytes())
    (read,) = read_capture(tmp_path / "capture", 100.0, gps)

    assert read["server_time"].tolist() == [100, 102, 102, 103, 103, 106]


def capture_of(clocks):
    frames = np.zeros(len(clocks), FRAME)
    frames["length"], frames["clock"] = 7, clocks
    return encode(frames)[0].tobytes()


def times_in(path, gps=False):
    return np.concatenate(list(read_capture(path, 0.0, gps)))["server_time"]


@pytest.mark.parametrize("read_bytes", [40, 1 << 20])
@pytest.mark.parametrize("out_s", [179, -179, 5000])
def test_no_time_passes_for_one_stray_timestamp(tmp_path, monkeypatch, out_s, read_bytes):
    monkeypatch.setattr(captures, "_READ_BYTES", read_bytes)
    for stray in range(1, 9):
        seconds = 500 + np.arange(10) + out_s * (np.arange(10) == stray)
        (tmp_path / "capture").write_bytes(capture_of(seconds * 12_000_000))

        assert times_in(tmp_path / "capture").tolist() == [n - (n == stray) for n in range(10)]


@pytest.mark.parametrize("count", [2, 8])
@pytest.mark.parametrize("out_s", [179, -179, 5000])
def test_nor_for_several_in_a_row(tmp_path, out_s, count):
    strays = np.isin(sent_s := np.arange(30), range(10, 10 + count))
    (tmp_path / "capture").write_bytes(capture_of((500 + sent_s + out_s * strays) * 12_000_000))

    assert times_in(tmp_path / "capture").tolist() == np.where(strays, 9, sent_s).tolist()


@pytest.mark.parametrize("silent_s", [120, 630, 30_000])
@pytest.mark.parametrize("gps", [False, True])
def test_a_long_silence_keeps_its_length_even_over_midnight(tmp_path, gps, silent_s):
    sent_s = np.r_[0:20, 20 + silent_s : 40 + silent_s]
    clocks = (86_300 + sent_s) % 86_400 << 30 if gps else (500 + sent_s) * 12_000_000
    (tmp_path / "capture").write_bytes(capture_of(clocks))

    assert times_in(tmp_path / "capture", gps).tolist() == sent_s.tolist()


@pytest.mark.parametrize("leap", [1, 39])
def test_a_stray_at_either_end_is_no_silence(tmp_path, leap):
    sent_s = np.arange(40)
    (tmp_path / "capture").write_bytes(capture_of((9 + sent_s + 5000 * (sent_s >= leap)) * 12e6))

    assert times_in(tmp_path / "capture") == pytest.approx(sent_s, abs=1)


def test_nor_is_a_leap_over_which_the_aircraft_fly_on(tmp_path):
    frames = run(replace(SMALL, receivers=1, gps_clocks=0)).frames
    frames["clock"][len(frames) // 2 :] += 3600 * 12_000_000
    (tmp_path / "capture").write_bytes(encode(frames)[0].tobytes())

    assert times_in(tmp_path / "capture")[-1] == pytest.approx(SMALL.duration_s, abs=2)


def test_two_radios_that_take_turns_make_no_silence(tmp_path):
    sent_s = np.arange(400) / 10
    clocks = (500 + sent_s + 5000 * (sent_s // 10 % 2)) * 12_000_000
    (tmp_path / "capture").write_bytes(capture_of(clocks))

    assert times_in(tmp_path / "capture") == pytest.approx(sent_s, abs=0.4)


@pytest.mark.parametrize("option", [False, True])
def test_each_capture_shows_its_own_kind_of_clock(tmp_path, option):
    sent_s = np.arange(2000) / 20
    gps = (40_000 + sent_s.astype(int)) << 30 | (sent_s % 1 * 1e9).astype(int)
    for clocks in gps, (500 + sent_s) * 12e6:
        (tmp_path / "capture").write_bytes(capture_of(clocks))

        assert times_in(tmp_path / "capture", option) == pytest.approx(sent_s, abs=1e-3)


def test_a_pipe_is_read_whole_but_not_merged():
    reading, writing = os.pipe()
    os.write(writing, capture_of(np.arange(1, 401) * 12_000))
    os.close(writing)
    pipe = Path(f"/dev/fd/{reading}")

    assert len(times_in(pipe)) == 400
    with pytest.raises(InputError, match="read twice"):
        next(merge_captures([pipe, pipe], times_in))
    os.close(reading)


def test_a_text_capture_is_refused_and_leaves_no_recording(tmp_path):
    (tmp_path / "avr").write_text("*8d40621d58c382d690c8ac2863a7;\n")
    arguments = ["import", "beast", str(tmp_path / "avr"), "--site", "0", "0", "0"]
    result = CliRunner().invoke(main, [*arguments, "--out", str(tmp_path / "out")])

    assert result.exit_code == 1 and "no Beast binary frames" in result.output
    assert not list((tmp_path / "out").iterdir())


@pytest.mark.parametrize(
    ("pack", "cause"),
    [
        (gzip.compress, "compressed with gzip"),
        (zstandard.compress, "compressed with zstd"),
        (lambda _: np.random.default_rng(0).bytes(500_000), "is not Beast binary"),
    ],
)
def test_a_compressed_capture_is_refused_and_so_is_any_other_noise(tmp_path, pack, cause):
    frames = run(replace(SMALL, receivers=1, duration_s=5)).frames
    (tmp_path / "capture").write_bytes(pack(encode(frames)[0].tobytes()))
    arguments = ["import", "beast", str(tmp_path / "capture"), "--site", "0", "0", "0"]
    result = CliRunner().invoke(main, [*arguments, "--out", str(tmp_path / "out")])

    assert result.exit_code == 1 and cause in result.output
    assert not list((tmp_path / "out").iterdir())


def test_real_locards_messages_decode_to_their_positions_and_none_is_suspect(tmp_path):
    folder = real_data("locards")
    sets = sorted(folder.glob("set_*.csv"))
    skywatch("import", "locards", *sets, "--sensors", folder / "sensors.csv", "--out", tmp_path)
    rows = [row for path in sets for row in csv.DictReader(path.read_text().splitlines())]
    verdicts = scored(tmp_path)
    real = sorted((v for v in verdicts if len(v["receptions"]) == 5), key=lambda v: v["time"])
    clocks = pq.read_table(tmp_path / "recording.parquet")["clock"].to_numpy()

    assert len(real) == len(rows) == 1439
    assert not [v for v in verdicts if v["verdict"] == "suspect"]
    lat, lon = (np.array([float(row[name]) for row in rows]) for name in ("latitude", "longitude"))
    assert max(apart_m(v["lat"], v["lon"], lat, lon).min() for v in real) < 10
    nanoseconds = [copy[1] % 10**9 for copy in json.loads(rows[0]["measurements"])]
    assert sorted(clocks[real[0]["receptions"]] & 2**30 - 1) == sorted(nanoseconds)


def test_captures_that_began_at_different_times_merge_into_one_recording(tmp_path):
    simulation, frames, _ = run(replace(SMALL, receivers=6, copies=20, gps_clocks=0, misplaced=0))
    arguments = []
    for row, name in enumerate(simulation.ids):
        own = frames[(frames["receiver"] == row) & (frames["server_time"] > START + 2 * row)]
        (tmp_path / name).write_bytes(encode(own)[0].tobytes())
        arguments += [tmp_path / name, "--site", *(column[row] for column in simulation.listed[1:])]
    skywatch("import", "beast", *arguments, "--out", tmp_path)
    merged = pq.read_table(tmp_path / "recording.parquet")
    times = merged["server_time"].to_numpy()
    verdicts = [v for v in scored(tmp_path) if not v["revision"]]

    assert len(merged) == (frames["server_time"] > START + 2 * frames["receiver"]).sum()
    assert (np.diff(times) >= 0).all()
    spreads_s = [np.ptp(times[v["receptions"]]) for v in verdicts if len(v["receptions"]) > 1]
    assert len(spreads_s) > 500 and np.percentile(spreads_s, 99) < 0.01
    assert "suspect" not in {v["verdict"] for v in verdicts}


NONE = slice(0)


def captures_of(folder, *clocks, again=(), gps=False, one_aircraft=NONE):
    """Of the same 1,000 messages, 0.1 s apart. A clock gives seconds, or NaN while it is down.

    The last messages have the bytes of those numbered in `again`.
    """
    sent_s, frames = np.arange(1000) / 10, np.zeros(1000, FRAME)
    frames["length"], frames["data"] = 14, np.random.default_rng(0).integers(1, 256, (1000, 14))
    frames["data"][:, 0] = 17 << 3
    frames["data"][one_aircraft, 1:4] = 7
    frames[1000 - len(again) :] = frames[list(again)]
    paths = [folder / str(row) for row in range(len(clocks))]
    for path, clock in zip(paths, clocks, strict=True):
        heard = ~np.isnan(clock(sent_s))
        own = frames[heard]
        own["clock"] = clock(sent_s)[heard] * 12e6
        path.write_bytes(encode(own)[0].tobytes())
    merged = np.concatenate(list(merge_captures(paths, lambda path: read_capture(path, 1e9, gps))))
    when = dict(zip(map(bytes, frames["data"]), sent_s, strict=True))
    return np.array([when[bytes(data)] for data in merged["data"]]), merged["server_time"] - 1e9


def down(from_s, until_s, resumes_at_s):
    def clock(t):
        return np.select([t < from_s, t >= until_s], [500 + t, resumes_at_s + t - until_s], np.nan)

    return clock


@pytest.mark.parametrize("place", [0, 2])
@pytest.mark.parametrize("resumes_at_s", [1, 540], ids=["restarted", "stalled"])
def test_the_other_captures_measure_how_long_one_was_down(tmp_path, resumes_at_s, place):
    clocks = [down(10, 40, 540), down(70, 100, 1)]
    clocks.insert(place, down(45, 50, resumes_at_s + 5))
    sent_s, merged_s = captures_of(tmp_path, *clocks)

    assert merged_s == pytest.approx(sent_s, abs=0.01)


@pytest.mark.parametrize("stalled", [1, 2])
def test_one_sound_capture_measures_a_stall_of_the_busier_ones(tmp_path, stalled):
    sent_s, merged_s = captures_of(tmp_path, *[down(45, 55, 545)] * stalled, down(70, 100, 1))

    assert merged_s == pytest.approx(sent_s, abs=0.01)


def test_radios_that_all_stalled_are_merged_only_if_that_makes_no_jump(tmp_path):
    sent_s, merged_s = captures_of(tmp_path, down(30, 31, 530), down(60, 61, 560))
    assert merged_s == pytest.approx(sent_s, abs=1.1)

    with pytest.raises(InputError, match="several radios stalled"):
        captures_of(tmp_path, down(30, 40, 530), down(60, 70, 560))


@pytest.mark.parametrize("way", [1, -1])
def test_a_step_that_could_be_the_other_captures_stall_stays_a_silence(tmp_path, way):
    clocks = [lambda t: 500 + t + 120 * (t >= 50), lambda t: 900 + t]
    sent_s, merged_s = captures_of(tmp_path, *clocks[::way])

    assert merged_s == pytest.approx(sent_s + 120 * (sent_s >= 50), abs=0.01)


def test_a_replay_amid_the_overlap_does_not_bend_a_capture(tmp_path):
    frames = np.zeros(400, FRAME)
    frames["length"], frames["data"][:, 0] = 14, 17 << 3
    frames["data"][:, 4:] = np.random.default_rng(0).integers(1, 256, (400, 10))
    frames["clock"] = (500 + np.arange(400)) * 12e6
    replayed = frames[150:250].copy()
    replayed["clock"] += 30 * 12_000_000
    beside = np.concatenate([frames[:150], frames[150:180:3], replayed, frames[280:]])
    beside["data"][150:160, 4] = 0  # which only it heard
    paths = [tmp_path / "a", tmp_path / "b"]
    for path, own in zip(paths, (frames, beside), strict=True):
        path.write_bytes(encode(own)[0].tobytes())

    with pytest.raises(InputError, match="messages were replayed"):
        list(merge_captures(paths, lambda path: read_capture(path, 1e9, False)))


SCATTERED = np.random.default_rng(1).permutation(200)


def test_bytes_that_recur_after_another_capture_ended_do_not_move_a_capture(tmp_path):
    _, merged_s = captures_of(tmp_path, down(70, 100, 1), down(0, 30, 1), again=SCATTERED)

    heard = np.sort(np.r_[0:700, 300:1000])
    assert merged_s == pytest.approx(heard / 10, abs=0.01)


@pytest.mark.parametrize(
    ("again", "one_aircraft"),
    [(200, slice(200)), (150, NONE), (30, slice(450, 550))],
    ids=["longer", "of as many aircraft", "shorter, of more aircraft"],
)
def test_a_replay_that_could_be_the_overlap_is_refused(tmp_path, again, one_aircraft):
    clocks = down(55, 100, 1), down(0, 45, 1)
    with pytest.raises(InputError, match="as if they were replayed"):
        captures_of(tmp_path, *clocks, again=range(again), one_aircraft=one_aircraft)


def test_so_is_one_that_is_shorter_than_the_overlap(tmp_path):
    """The same bytes could be a short overlap and a long replay."""
    with pytest.raises(InputError, match="as if they were replayed"):
        captures_of(tmp_path, down(70, 100, 1), down(0, 30, 1), again=range(200))


def test_so_is_one_that_is_both_longer_and_of_far_more_aircraft(tmp_path):
    test_a_replay_that_could_be_the_overlap_is_refused(tmp_path, 200, slice(450, 550))


@pytest.mark.parametrize("way", [1, -1])
def test_a_short_counter_that_is_taken_for_gps_time_is_refused(tmp_path, way):
    def radarcape(t):
        return ((40_000 + t.astype(int)) << 30 | (t % 1 * 1e9).astype(int)) / 12e6 + 1e-6

    def brief(clock):
        return lambda t: np.where(t < 60, clock(t), np.nan)

    with pytest.raises(InputError, match="another pace"):
        captures_of(tmp_path, *[brief(lambda t: 1 + t), brief(radarcape)][::way], gps=True)


def test_captures_that_share_only_recurring_bytes_are_refused(tmp_path):
    with pytest.raises(InputError, match="shares under 10 messages"):
        captures_of(tmp_path, down(50, 100, 1), down(0, 50, 1), again=SCATTERED)


def test_captures_that_all_restarted_together_stay_together(tmp_path):
    sent_s, merged_s = captures_of(tmp_path, down(40, 60, 1), down(40, 62, 1), down(40, 65, 1))

    assert merged_s == pytest.approx(sent_s - 20.1 * (sent_s > 50), abs=0.01)


def test_a_capture_that_shares_nothing_is_refused(tmp_path):
    arguments = ["import", "beast", "--out", str(tmp_path)]
    for seed in (1, 2):
        frames = run(replace(SMALL, receivers=1, duration_s=5, seed=seed)).frames
        (tmp_path / f"r{seed}").write_bytes(encode(frames)[0].tobytes())
        arguments += [str(tmp_path / f"r{seed}"), "--site", "48", "10", "0"]
    result = CliRunner().invoke(main, arguments)

    assert result.exit_code == 1 and "shares under 10 messages" in result.output
