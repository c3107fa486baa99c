"""An oracle writes perfect verdicts from the truth. Each test spoils them in one known way."""

import json
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from skywatch.testbed.evaluation.figures import figures
from skywatch.testbed.evaluation.grade import Grade, grade, pool
from skywatch.testbed.evaluation.quarantine import Quarantines
from skywatch.testbed.simulator.faults import FAULT, Fault
from skywatch.testbed.simulator.saving import columns, truth_of
from skywatch.testbed.simulator.scenario import Attack, Spoof
from tests.testbed.simulator.runs import SMALL, run, skywatch

ATTACKS = (Attack(Spoof.JUMP, 200), Attack(Spoof.FROZEN), Attack(Spoof.DRAG, 40))
ALERT = pa.schema(
    [(name, pa.string()) for name in ("incident", "state", "aircraft", "verdict_id", "area_event")]
    + [(name, pa.float64()) for name in ("issued", "true_lat", "true_lon", "true_radius_km")]
)


@pytest.fixture(scope="module")
def simulated():
    return run(replace(SMALL, attacks=ATTACKS, quiet_s=10, duration_s=70, attacks_per_minute=60))


class Oracle:
    """It judges a second after each message, and alerts 3 s after the first that is 0.75 km out."""

    def __init__(self, simulated):
        simulation, _, messages = simulated
        self.truth = truth_of(simulation, columns(messages))
        self.heard = messages[messages["copies"] > 0]
        seqs, self.verdicts, self.alerts = {}, [], []
        for row, message in enumerate(self.heard):
            seq = seqs[message["aircraft"]] = seqs.get(message["aircraft"], -1) + 1
            word = "suspect" if message["episode"] >= 0 else "clean"
            self.verdicts.append(
                {
                    "id": str(row),
                    "seq": seq,
                    "revision": 0,
                    "verdict": word if message["copies"] > 1 else "insufficient_coverage",
                    "resolution_km": 1.0,
                    "frame": f"{message['head']:08x}{message['body']:014x}000000",
                    "time": message["time"] + 0.1,
                    "issued": message["time"] + 1,
                }
            )
        for number in range(len(self.truth.episodes)):
            out = messages[(messages["episode"] == number) & (messages["error_m"] >= 750)]
            rows = np.flatnonzero(self.heard["episode"] == number)
            if len(out) and len(rows):
                self.alert(rows[0], out["time"][0] + 3)

    def alert(self, row, issued):
        message = self.heard[row]
        self.alerts.append(
            {
                "incident": f"incident {len(self.alerts)}",
                "state": "opened",
                "aircraft": f"{message['aircraft']:06x}",
                "verdict_id": str(row),
                "issued": issued,
                "true_lat": message["true_lat"] + 0.009,
                "true_lon": message["true_lon"],
                "true_radius_km": 2.0,
            }
        )

    def grade(self):
        verdicts = pa.Table.from_pylist(self.verdicts)
        return grade(self.truth, verdicts, pa.Table.from_pylist(self.alerts, ALERT))

    def figures(self):
        return figures(self.grade())

    def rows(self, chosen):
        """Those of the chosen heard messages whose bytes no other has."""
        _, first, counts = np.unique(self.heard["body"], return_index=True, return_counts=True)
        return np.intersect1d(np.flatnonzero(chosen), first[counts == 1])


@pytest.fixture
def oracle(simulated):
    return Oracle(simulated)


def test_perfect_verdicts_get_perfect_marks(oracle):
    found = oracle.figures()
    jumps = found["attacks"]["jump 200 km"]

    assert jumps["well_covered"] >= 2 and jumps["median_s"] == pytest.approx(3)
    assert (jumps["in_2_s_share"], jumps["in_5_s_share"]) == (0, 1)
    assert found["attacks"]["all with no jump to see"]["in_5_s_share"] == 1
    assert found["incidents"]["false"] == found["incidents"]["episodes_with_several"] == 0
    assert 0.7 < found["incidents"]["honest_flight_hours"] / (100 * 70 / 3600) < 0.9
    assert found["honest"]["well_covered_clean_share"] == 1
    assert found["honest"]["suspect_share"] == 0
    assert found["clean"]["spoofed_clean_beyond_resolution_share"] == 0
    assert found["clean"]["one_witness_clean_or_suspect"] == 0
    assert found["true_position"]["median_error_km"] == pytest.approx(1, abs=0.01)
    assert found["true_position"]["inside_radius_share"] == 1
    stream = found["stream"]
    assert (stream["own_seq_share"], stream["order_errors"], stream["duplicate_seqs"]) == (1, 0, 0)
    assert stream["wait_p100_s"] == pytest.approx(1)


def test_no_verdicts_and_no_alerts_get_no_marks(oracle):
    verdicts = pa.Table.from_pylist(oracle.verdicts).slice(0, 0)
    found = figures(grade(oracle.truth, verdicts, ALERT.empty_table()))

    assert found["stream"]["own_seq_share"] == 0
    assert found["attacks"]["jump 200 km"]["in_all_share"] == 0
    assert found["attacks"]["jump 200 km"]["median_s"] is None


def test_an_alert_before_the_onset_is_false_and_a_second_one_is_counted(oracle):
    episode = oracle.truth.episodes[-1]
    row = np.flatnonzero(oracle.heard["aircraft"] == episode.aircraft)[0]
    oracle.alert(row, episode.onset - 1)
    oracle.alerts.append(oracle.alerts[0] | {"incident": "again"})
    once = oracle.grade()
    found = figures(pool([once, once]))["incidents"]

    assert once.false_incidents == [oracle.alerts[-2]["incident"]]
    assert (found["false"], found["episodes_with_several"]) == (2, 2)
    assert found["false_per_1000_hours"] == pytest.approx(1000 / once.flight_hours)


def test_a_false_clean_counts_even_if_it_is_revised(oracle):
    row = oracle.rows(oracle.heard["error_m"] > 100e3)[0]
    oracle.verdicts.append(oracle.verdicts[row] | {"revision": 1, "id": "revised"})
    oracle.verdicts[row]["verdict"] = "clean"
    found = oracle.figures()

    assert found["clean"]["clean_100_km_out"] == 1
    assert found["clean"]["spoofed_clean_beyond_resolution_share"] > 0
    assert found["stream"]["duplicate_seqs"] == 0


def test_a_verdict_on_one_witness_is_caught(oracle):
    lone = oracle.figures()["clean"]["one_witness_messages"]
    for verdict in oracle.verdicts:
        verdict["verdict"] = "clean"

    assert oracle.figures()["clean"]["one_witness_clean_or_suspect"] == lone > 0


def test_faults_in_the_stream_are_each_counted_once(oracle):
    busiest = np.bincount(oracle.heard["flight"], oracle.heard["episode"] < 0).argmax()
    a, b, twice, late, *_, lost = oracle.rows(oracle.heard["flight"] == busiest)
    verdicts = oracle.verdicts
    verdicts[a]["seq"], verdicts[b]["seq"] = verdicts[b]["seq"], verdicts[a]["seq"]
    verdicts[late]["issued"] += 10
    verdicts.append(verdicts[twice] | {"seq": 10**6, "id": "twice"})
    verdicts[lost]["frame"] = "8d" + "0" * 26
    stream = oracle.figures()["stream"]

    assert stream["own_seq_share"] == pytest.approx(1 - 1 / len(oracle.heard), abs=1e-9)
    for name in ("order_errors", "duplicate_seqs", "waits_over_5_s", "verdicts_on_unsent_frames"):
        assert stream[name] == 1, name


def test_quarantine_is_timed_from_the_fault_for_receivers_with_traffic():
    faults = np.array([(20, 1e-3, row, Fault.CLOCK_JUMP) for row in range(3)], FAULT)
    quarantines, result = Quarantines(3), Grade()
    for now in range(100):
        quarantines.see_second(np.repeat([0, 1, 2], [30, 30, 1]), 1.0)
        quarantines.see_model(now, [not 21 <= now < 30, True, True], [True] * 3)
    quarantines.grade(result, faults, 0)

    assert result.samples["clock_jump_out_s"].tolist() == [1, np.inf]
    assert result.samples["clock_jump_back_s"].tolist() == [10]


def test_the_commands_simulate_score_and_evaluate_a_run(tmp_path):
    world, results = tmp_path / "world", tmp_path / "results"
    skywatch(
        "simulate", "demo", "--out", world, "--set=duration_s=90", "--set=attacks_per_minute=30"
    )
    inputs = world / "recording.parquet", "--receivers", world / "receivers.csv"
    skywatch("score", *inputs, "--out", results)
    found = json.loads(skywatch("evaluate", results, "--truth", world, "--json"))

    assert found["attacks"]["airport"]["alerted_share"] > 0.5
    assert found["stream"]["own_seq_share"] > 0.99
    assert "flight hours" in skywatch("evaluate", results, "--truth", world)
