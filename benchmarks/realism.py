"""Prints the simulator's statistics beside those measured on real receivers.

python benchmarks/realism.py
"""

from dataclasses import replace

import numpy as np
import rich
from rich.table import Table

from skywatch.base.jit import Array
from skywatch.testbed.simulator.crowd import Clock
from skywatch.testbed.simulator.earth import cartesian
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import Simulation

Row = tuple[str, str, str]


def copies_of(simulation: Simulation) -> dict[str, Array]:
    """Columns with a row for each copy whose bytes name one message."""
    seconds = list(simulation)
    frames = np.concatenate([second.frames for second in seconds])
    messages = np.concatenate([second.messages for second in seconds])
    bodies, first, counts = np.unique(messages["body"], return_index=True, return_counts=True)
    body = frames["data"][:, 3:11].copy().view(">u8").ravel() & (2**56 - 1)
    at = bodies.searchsorted(body)
    frames, message = frames[counts[at] == 1], first[at[counts[at] == 1]]
    sent = np.array(cartesian(*(messages[f"true_{n}"] for n in ("lat", "lon", "alt_m"))))
    sites = np.array([simulation.receivers[axis] for axis in "xyz"])
    return {
        "message": message,
        "receiver": frames["receiver"],
        "link": messages["flight"][message] * np.int64(10**6) + frames["receiver"],
        "time": messages["time"][message],
        "delay_s": frames["server_time"] - messages["time"][message],
        "range_km": np.linalg.norm(sent[:, message] - sites[:, frames["receiver"]], axis=0) / 1000,
        "dbfs": 20 * np.log10(frames["signal"] / 255),
    }


def less_means(values: Array, groups: Array) -> Array:
    return np.asarray(values - np.bincount(groups, values)[groups] / np.bincount(groups)[groups])


def signal_rows(copies: dict[str, Array]) -> list[Row]:
    level = less_means(copies["dbfs"], copies["receiver"])
    decades = less_means(np.log10(copies["range_km"]), copies["receiver"])
    slope = level @ decades / (decades @ decades)
    residual = level - slope * decades
    kurtosis = np.mean(residual**4) / np.var(residual) ** 2 - 3
    rows = [
        ("range, median and 95th, km", listed(copies["range_km"], 50, 95), "127, 236; 57, 265"),
        ("slope, dB a decade", f"{slope:.1f}", "-7.1; -9.9"),
        ("residual sigma, dB", f"{residual.std():.2f}", "3.30; 4.38"),
        ("its excess kurtosis", f"{kurtosis:.1f}", "4.4"),
        ("sigma of receiver offsets, dB", f"{(copies['dbfs'] - level).std():.1f}", "5.0"),
    ]
    line = copies["link"] * 1e3 + copies["time"] - copies["time"].min()
    line, residual = np.sort(line), residual[np.argsort(line)]
    for lag_s, real in {0.5: 0.37, 1: 0.92, 2: 0.85, 5: 0.55, 30: 0.41, 120: 0.25}.items():
        later = line.searchsorted(line + lag_s - 0.1).clip(max=len(line) - 1)
        found = np.abs(line[later] - line - lag_s) < 0.1
        before, after = residual[found], residual[later[found]]
        rows.append(
            (f"correlation at {lag_s} s", f"{np.corrcoef(before, after)[0, 1]:.2f}", f"{real}")
        )
        if lag_s <= 1:
            step = "3.5, 8.7" if lag_s < 1 else "0.8"
            rows.append(
                ("  change, median and 90th, dB", listed(abs(after - before), 50, 90), step)
            )
    return rows


def feed_rows(copies: dict[str, Array]) -> list[Row]:
    delay, range_km = (less_means(copies[n], copies["message"]) for n in ("delay_s", "range_km"))
    return [
        ("feed delay, median and 99th, s", listed(copies["delay_s"], 50, 99), "not measured"),
        ("copies over 2 s late", f"{np.mean(copies['delay_s'] > 2):.2%}", "not measured"),
        ("correlation of delay with range", f"{np.corrcoef(delay, range_km)[0, 1]:.2f}", "-0.06"),
    ]


def clock_rows(receivers: Array) -> list[Row]:
    clocks = receivers[receivers["clock"] == Clock.COUNTER]
    rows = [("drift, median and 90th, ppm", listed(abs(clocks["drift"]) * 1e6, 50, 90), "1.4, 55")]
    phase = clocks["wander_phase"] + np.arange(0, 3600, 37)[:, None, None] * clocks["wander_rad_s"]
    for ahead_s, real in {10: "3, 48", 30: "23, 151", 60: "64, 430", 300: "720, 6300"}.items():
        turn = clocks["wander_rad_s"] * ahead_s
        miss = clocks["wander_s"] * (np.sin(phase + turn) - np.sin(phase) - turn * np.cos(phase))
        error_ns = np.median(abs(miss.sum(axis=2)), axis=0) * 1e9
        rows.append((f"  straight-line error {ahead_s} s on, ns", listed(error_ns, 50, 90), real))
    return rows


def listed(values: Array, *percentiles: float) -> str:
    return ", ".join(f"{float(f'{value:.3g}'):g}" for value in np.percentile(values, percentiles))


def main() -> None:
    simulation = Simulation(replace(SCENARIOS["honest"], other_frames=0, duration_s=300))
    copies = copies_of(simulation)
    table = Table("", "simulated", "real (LocaRDS; Helsinki)", box=None)
    for row in (*signal_rows(copies), *feed_rows(copies), *clock_rows(simulation.receivers)):
        table.add_row(*row)
    rich.print(table)


if __name__ == "__main__":
    main()
