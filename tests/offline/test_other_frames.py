"""An export's receptions and the file beside it are read as the recording that they came from."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from skywatch.cli.export import _write_recording
from skywatch.core.intake.records import FRAME
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.recording import Piece
from skywatch.offline.files.writer import recording_writer
from skywatch.offline.other_frames import other_frames_of, read_with_other_frames

IDS = ["a", "b"]


def recording(count=400_000, start=1e9):
    """It begins and ends with other frames, and has a long stretch of them."""
    frames, rng = np.zeros(count, FRAME), np.random.default_rng(0)
    frames["server_time"], frames["length"] = start + np.arange(count) / 64, 14
    frames["receiver"], frames["data"] = rng.integers(2, size=count), rng.integers(256, size=14)
    frames["id"] = np.where(rng.random(count) < 0.3, NO_ID, np.arange(count))
    frames["id"][:3] = frames["id"][-3:] = frames["id"][count // 4 : count // 2] = NO_ID
    return frames


def export(frames, out, all_frames=False):
    ids = pa.array([[1, 2]] + [None] * (len(frames) - 1), pa.list_(pa.int64()))
    piece = Piece(frames, ids, ids.cast(pa.list_(pa.float64())))
    _write_recording(SimpleNamespace(pieces=lambda: [piece]), IDS, out, all_frames)
    return out


def read(*paths):
    return np.concatenate([*read_with_other_frames(paths, IDS)])


def assert_same(found, frames):
    for name in ("server_time", "receiver", "data"):
        assert np.array_equal(found[name], frames[name])


@pytest.mark.parametrize("all_frames", [False, True])
@pytest.mark.parametrize("name", ["day.parquet", "day.csv"])
def test_no_frame_is_lost_and_a_receptions_id_is_its_row(tmp_path, caplog, name, all_frames):
    frames = recording()

    found = read(export(frames, tmp_path / name, all_frames))

    assert_same(found, frames)
    rows = np.ones(len(frames), bool) if all_frames else frames["id"] != NO_ID
    assert found["id"][rows].tolist() == [*range(rows.sum())] and not caplog.text


def test_several_exports_may_be_given_with_the_files_beside_them(tmp_path):
    days = recording(100), recording(100, 1e9 + 60)
    for number, frames in enumerate(days):
        export(frames, tmp_path / f"{number}.parquet")

    assert_same(read(*sorted(tmp_path.iterdir())), np.concatenate(days))


def test_an_export_that_was_copied_alone_says_what_it_cannot_show(tmp_path, caplog):
    other_frames_of(out := export(frames := recording(100), tmp_path / "day.csv")).unlink()

    assert_same(read(out), frames[frames["id"] != NO_ID])
    assert "day.csv.others is missing" in caplog.text


def test_another_recording_under_an_exports_name_is_read_alone(tmp_path):
    out = export(recording(100), tmp_path / "day.parquet")
    with recording_writer(out, IDS) as write:
        write(frames := recording(10))

    assert_same(read(out), frames)
