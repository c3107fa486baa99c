"""`skywatch score` as a user runs it, learning everything from the traffic."""

import json
import multiprocessing
import os
import signal
from collections import Counter

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from skywatch.cli import main
from skywatch.core.model.model import Model
from skywatch.offline import parallel, results
from skywatch.offline.pipeline import Pipeline
from skywatch.offline.workers import Workers
from skywatch.testbed.simulator.saving import read_truth
from tests.support.data import real_data
from tests.testbed.simulator.runs import skywatch

SMALL = ["receivers=60", "aircraft=200", "copies=10", "other_frames=0.5", "quiet_s=30"]


def simulate(folder, scenario, *changes, seed=1):
    settings = [part for change in [*SMALL, *changes] for part in ("--set", change)]
    skywatch("simulate", scenario, "--seed", seed, "--out", folder, *settings)
    return folder


def score(world, out, *options, recordings=None, receivers=None):
    recordings = recordings or [world / "recording.parquet"]
    receivers = receivers or world / "receivers.csv"
    skywatch("score", *recordings, "--receivers", receivers, "--out", out, *options)
    return pq.read_table(out / "verdicts.parquet"), pq.read_table(out / "alerts.parquet")


def evaluate(world, out):
    return json.loads(skywatch("evaluate", out, "--truth", world, "--json"))


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    world = simulate(tmp_path_factory.mktemp("world"), "mixed", "duration_s=150", "attack_s=60")
    score(world, world, "--operators", world / "operators.geojson", "--save-model", world / "model")
    return world


def test_spoofs_are_alerted_and_honest_traffic_is_clean(world):
    figures = evaluate(world, world)
    jumps = figures["attacks"]["all jumps of 2 km or more"]
    assert jumps["well_covered"] >= 10
    assert jumps["in_5_s_share"] >= 0.95 and jumps["median_s"] < 2
    assert figures["attacks"]["all with no jump to see"]["in_30_s_share"] >= 0.9
    assert figures["incidents"]["false"] == 0
    assert figures["honest"]["well_covered_clean_share"] >= 0.98
    assert figures["clean"]["clean_100_km_out"] == 0
    assert figures["stream"]["own_seq_share"] >= 0.999


def test_a_large_network_gives_the_same_bits_on_any_cores_and_as_many_alerts(
    world, tmp_path, monkeypatch
):
    monkeypatch.setattr(parallel, "_SMALL_NETWORK", 40)
    cores = os.sched_getaffinity(0)
    verdicts, alerts = score(world, tmp_path / "all", "--save-model", tmp_path / "model")
    os.sched_setaffinity(0, {min(cores)})
    try:
        assert score(world, tmp_path / "one") == (verdicts, alerts)
    finally:
        os.sched_setaffinity(0, cores)
    figures, alone = evaluate(world, tmp_path / "all"), evaluate(world, world)
    assert figures["incidents"]["false"] == figures["clean"]["clean_100_km_out"] == 0
    assert figures["honest"]["well_covered_clean_share"] >= 0.98
    assert figures["stream"]["own_seq_share"] >= 0.999
    jumps = "all jumps of 2 km or more"
    assert figures["attacks"][jumps]["in_30_s_share"] >= alone["attacks"][jumps]["in_30_s_share"]
    assert Model.load(tmp_path / "model").cells.outcomes.any()


def test_a_network_that_becomes_busy_carries_on_in_processes(world, tmp_path, monkeypatch):
    def counted(pipeline, batch, now):
        alone.append(now)
        if len(alone) == 700:
            monkeypatch.setattr(parallel, "_BUSY_FRAMES", 1)
        return Pipeline.judge(pipeline, batch, now)

    alone = []
    monkeypatch.setattr(parallel, "_SMALL_NETWORK", 40)
    monkeypatch.setattr(parallel, "_BUSY_FRAMES", 10**6)
    monkeypatch.setattr(parallel.ParallelPipeline, "judge", counted)
    _, alerts = score(world, tmp_path)
    assert 700 <= len(alone) < 720

    def messages(path):
        first = pq.read_table(path).filter(pc.field("revision") == 0)
        return [*zip(*first.select(["aircraft", "seq", "frame"]).to_pydict().values(), strict=True)]

    def opened(table):
        return sorted(table.filter(pc.field("state") == "opened")["aircraft"].to_pylist())

    # Its models take effect at other times, which can decide between two aircraft of one address.
    flights = (
        read_truth(world).messages.group_by("aircraft").aggregate([("flight", "count_distinct")])
    )
    shared = {
        f"{row['aircraft']:06x}" for row in flights.to_pylist() if row["flight_count_distinct"] > 1
    }
    ours, theirs = (
        [each for name in ("verdicts", "late") for each in messages(out / f"{name}.parquet")]
        for out in (tmp_path, world)
    )
    assert sorted(frame for *_, frame in ours) == sorted(frame for *_, frame in theirs)
    assert len(shared) < 3 and {aircraft for aircraft, *_ in {*ours} ^ {*theirs}} <= shared
    assert opened(alerts) == opened(pq.read_table(world / "alerts.parquet"))
    assert evaluate(world, tmp_path)["honest"]["well_covered_clean_share"] >= 0.98


def test_sigterm_leaves_no_file_and_no_process(world, tmp_path, monkeypatch):
    def stop(*_):
        assert list(tmp_path.iterdir())
        signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr(parallel, "_SMALL_NETWORK", 40)
    monkeypatch.setattr(results, "_GROUP_TICKS", 50)
    monkeypatch.setattr(results.Totals, "count", stop)
    before = set(multiprocessing.active_children())
    options = ["--receivers", world / "receivers.csv", "--out", tmp_path]
    result = CliRunner().invoke(main, [*map(str, ["score", world / "recording.parquet", *options])])
    assert result.exit_code == 128 + signal.SIGTERM and not list(tmp_path.iterdir())
    assert set(multiprocessing.active_children()) <= before


def test_a_killed_process_gives_a_plain_error_and_no_files(world, tmp_path, monkeypatch):
    def killed(count):
        before = set(multiprocessing.active_children())
        workers = Workers(count)
        min(set(multiprocessing.active_children()) - before, key=lambda each: each.pid).kill()
        return workers

    monkeypatch.setattr(parallel, "_SMALL_NETWORK", 40)
    monkeypatch.setattr(parallel, "Workers", killed)
    options = ["--receivers", world / "receivers.csv", "--out", tmp_path]
    result = CliRunner().invoke(main, [*map(str, ["score", world / "recording.parquet", *options])])
    assert "short of memory" in result.output and not list(tmp_path.iterdir())


def test_a_large_network_takes_second_looks(tmp_path, monkeypatch):
    world = simulate(tmp_path, "mixed", "duration_s=130", "attack_s=10", "attacks_per_minute=40")
    frames = pq.read_table(world / "recording.parquet")
    times = frames["server_time"].to_numpy()
    stalled = ~pc.ends_with(frames["receiver"].cast("string"), "3").to_numpy()
    times = np.where(stalled & (times > times[0] + 50), np.maximum(times, times[0] + 95), times)
    frames = frames.drop_columns("server_time").append_column("server_time", [times])
    pq.write_table(frames.take(np.argsort(times, kind="stable")), world / "recording.parquet")

    def alerted():
        alerts = score(world, world)[1].to_pylist()
        afterwards = {each["aircraft"] for each in alerts if "afterwards" in each["evidence"]}
        return afterwards, {each["aircraft"] for each in alerts}

    afterwards_alone, _ = alerted()
    monkeypatch.setattr(parallel, "_SMALL_NETWORK", 40)
    afterwards, all_sharded = alerted()
    assert len(afterwards_alone) >= 3 and afterwards and afterwards_alone <= all_sharded
    assert all_sharded <= {f"{each.aircraft:06x}" for each in read_truth(world).episodes}


def test_a_verdict_names_the_rows_that_held_its_message(world):
    frames = pq.read_table(world / "recording.parquet", columns=["frame", "server_time"])
    verdicts = pq.read_table(world / "verdicts.parquet")
    for verdict in verdicts.take(list(range(0, len(verdicts), 97))).to_pylist():
        rows = frames.take(verdict["receptions"]).to_pylist()
        assert {row["frame"].hex() for row in rows} == {verdict["frame"]}
        assert max(row["server_time"] for row in rows) <= verdict["issued"] + 1e-6


def test_alerts_name_a_suspect_verdict_and_their_operators(world):
    verdicts = pq.read_table(world / "verdicts.parquet")
    suspects = verdicts.filter(pc.equal(verdicts["verdict"], "suspect"))
    incident_of = dict(zip(*suspects.select(["id", "incident"]).to_pydict().values(), strict=True))
    alerts = pq.read_table(world / "alerts.parquet").to_pylist()
    opened = [alert for alert in alerts if alert["state"] == "opened"]
    assert len(opened) == len(set(incident_of.values())) > 10
    assert all(incident_of[alert["verdict_id"]] == alert["incident"] for alert in opened)
    assert any(alert["operators"] for alert in opened)


def test_there_is_no_look_ahead_and_files_join_seamlessly(world, tmp_path):
    recording = pq.read_table(world / "recording.parquet")
    third = len(recording) // 3
    parts = [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    pq.write_table(recording[:third], parts[0])
    pq.write_table(recording[third : 2 * third], parts[1])
    before_the_cut = pc.field("issued") < recording["server_time"][2 * third].as_py()
    whole = pq.read_table(world / "verdicts.parquet").filter(before_the_cut)
    assert score(world, tmp_path, recordings=parts)[0].filter(before_the_cut).equals(whole)


def test_a_saved_model_serves_another_run_with_receivers_gone_and_reordered(world, tmp_path):
    later = simulate(tmp_path, "honest", "duration_s=60", seed=2)
    header, *rows = (later / "receivers.csv").read_text().splitlines()
    changed = tmp_path / "changed.csv"
    changed.write_text("\n".join([header, "new,,48,10,100", *reversed(rows[3:])]))
    score(later, tmp_path, "--model", world / "model", receivers=changed)
    figures = evaluate(later, tmp_path)
    assert figures["incidents"]["false"] == 0
    assert figures["honest"]["well_covered_clean_share"] >= 0.98
    assert figures["honest"]["median_resolution_km"] < 2


def test_a_damaged_model_is_refused_by_name(world, tmp_path):
    saved = bytearray((world / "model" / "model.zst").read_bytes())
    saved[len(saved) // 2] ^= 1
    (tmp_path / "model.zst").write_bytes(saved)
    arguments = [world / "recording.parquet", "--receivers", world / "receivers.csv"]
    arguments += ["--out", tmp_path / "out", "--model", tmp_path]
    result = CliRunner().invoke(main, ["score", *map(str, arguments)])
    assert result.exit_code == 1 and "model.zst" in result.output
    assert not (tmp_path / "out").exists()


def test_an_empty_recording_gives_empty_tables(world, tmp_path):
    pq.write_table(pq.read_table(world / "recording.parquet")[:0], tmp_path / "empty.parquet")
    verdicts, alerts = score(world, tmp_path, recordings=[tmp_path / "empty.parquet"])
    assert (len(verdicts), len(alerts)) == (0, 0)
    assert verdicts.schema == pq.read_schema(world / "verdicts.parquet")


def test_the_really_spoofed_flight_opens_one_incident_across_its_gaps(tmp_path):
    flight = real_data("flights/noisy_spoofing.json.gz")
    changes = [f"spoofed_flight={flight}", "centre=[50.0,21.5]", "duration_s=4200"]
    world = simulate(tmp_path, "honest", *changes, "receivers=60", "aircraft=80", "copies=6")
    alerts = score(world, tmp_path)[1].to_pylist()
    assert [alert["state"] for alert in alerts].count("opened") == 1
    assert evaluate(world, tmp_path)["attacks"]["recorded"]["alerted_share"] == 1


def test_late_verdicts_have_a_file_of_their_own_and_every_kind_is_counted(world, tmp_path):
    frames = pq.read_table(world / "recording.parquet")
    times = frames["server_time"].to_numpy()
    start = times[0] + 60
    stalled = pc.ends_with(frames["receiver"].cast("string"), "3").to_numpy()
    times = np.where(stalled & (times > start), np.maximum(times, start + 30), times)
    frames = frames.drop_columns("server_time").append_column("server_time", [times])
    recording = tmp_path / "stalled.parquet"
    pq.write_table(frames.take(np.argsort(times, kind="stable")), recording)

    said = skywatch("score", recording, "--receivers", world / "receivers.csv", "--out", tmp_path)

    numbered, late = (pq.read_table(tmp_path / f"{name}.parquet") for name in ("verdicts", "late"))
    assert numbered["seq"].null_count == 0 and late["seq"].null_count == len(late) > 10
    first = numbered.filter(pc.field("revision") == 0)["verdict"].to_pylist()
    kinds = Counter(first + late["verdict"].to_pylist())
    for kind in "clean", "suspect", "insufficient_coverage":
        assert f" {kinds[kind]:,} {kind}" in said
    assert f" {len(late):,} were late" in said
    assert numbered["callsign"].null_count < 0.5 * len(numbered)
    assert numbered["altitude_ft"].null_count == 0


def test_jamming_is_announced_in_10_s_and_told_whole_though_the_recording_ends_in_it(tmp_path):
    jamming = 'jamming={"aircraft":60,"no_fix":0.67,"after_s":0}'
    world = simulate(tmp_path, "jamming", "duration_s=70", jamming)
    verdicts, _ = score(world, world)
    assert all(int(frame[8:10], 16) >> 3 not in (0, 19) for frame in verdicts["frame"].to_pylist())
    rows = pq.read_table(world / "area_events.parquet").to_pylist()
    (ended,) = (row for row in rows if not row["merged_into"])
    onset = json.loads((world / "truth" / "run.json").read_text())["trained"]
    assert (ended["kind"], ended["state"]) == ("jamming", "ended")
    assert 0 < ended["opened"] - onset < 10 and ended["source_radius_km"] < 500
    spells = pq.read_table(world / "spells.parquet").to_pylist()
    own = [each for each in spells if each["area_event"] == ended["area_event"]]
    assert len({each["aircraft"] for each in own}) == ended["aircraft_count"]
    assert {each["effect"] for each in own} == {"spoofed", "no_fix"}
    assert sum(each["until"] is None and each["lat"] is not None for each in own) > 0.8 * len(own)
    assert ended["no_fix_count"] >= 34 and ended["spoofed_count"] >= 17
    assert ended["aircraft_count"] == ended["no_fix_count"] + ended["spoofed_count"] <= 60
    assert ended["spoofed_until"] - ended["spoofed_from"] > 33


@pytest.mark.parametrize("ticks_a_unit", [1, 12])
def test_clocks_that_were_of_no_use_are_named(tmp_path, ticks_a_unit):
    world = simulate(tmp_path, "honest", "duration_s=30")
    table = pq.read_table(world / "recording.parquet")
    clocks = pc.divide(table["clock"], ticks_a_unit)  # as whole microseconds
    pq.write_table(table.drop_columns("clock").append_column("clock", clocks), world / "r.parquet")
    inputs = world / "r.parquet", "--receivers", world / "receivers.csv"
    said = skywatch("score", *inputs, "--out", world / "out")
    assert ("`clock` must count 12 MHz ticks" in said) == (ticks_a_unit != 1)
