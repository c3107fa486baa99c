"""The soonest that any detector could alert, from what the simulator knows and no detector does.

    python benchmarks/detection_limits.py everyday coasts

Both limits keep the rules: two receivers must hear the message, and a glitch must have been
outlasted. The `floor` asks nothing more. The `told` detector is given every clock and site, and
the likelihood-ratio test on all arrival times since the onset, with no noise in its statistic.
"""

from collections import defaultdict
from dataclasses import replace

import click
import numpy as np
from detection_cases import CASES, SUITES

from skywatch.base.geo import east_north_up, to_point
from skywatch.base.jit import Array
from skywatch.core.intake.frames import frame_bytes
from skywatch.testbed.evaluation.incidents import OUT_KM
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation

_GLITCH_S = 1.25
_HEARERS_S = 30.0
_RANGE_M, _CLAIM_M = 60.0, 150.0  # one sigma: of a lasting error of range, and of an honest claim
_CHI2 = 36.0  # about one false alarm in 100 million tests


def episodes(scenario: Scenario) -> list[tuple[int, float, float]]:
    """For each one that was heard while far enough out: its hearers, and both delays."""
    simulation, spoofed, copies = Simulation(scenario), [], defaultdict(list)
    for _, frames, messages in simulation:
        spoofed.append(messages[messages["episode"] >= 0])
        addresses = frames["data"][:, 1:4].astype(np.int64) @ [1 << 16, 1 << 8, 1]
        victims = np.concatenate([each["aircraft"] for each in spoofed[-3:]])
        for frame in frames[np.isin(addresses, victims)]:
            copies[frame["data"].tobytes()].append((frame["server_time"], frame["receiver"]))
    sites = np.array([to_point(*site) for site in simulation.receivers[["lat", "lon", "alt_m"]]])
    sent, found = np.concatenate(spoofed), []
    for episode in np.unique(sent["episode"]):
        own = sent[sent["episode"] == episode]
        out = own[(own["error_m"] >= 1000 * OUT_KM) & (own["copies"] > 0)]
        if len(out):
            began = out["time"][0]
            hearers = out["copies"][out["time"] <= began + _HEARERS_S].max()
            floor, told = _alerted(own[own["copies"] > 0], began, copies, sites)
            found.append((int(hearers), max(floor - began, 0), max(told - began, 0)))
    return found


def _alerted(
    heard: Array, began: float, copies: dict[bytes, list[tuple[float, int]]], sites: Array
) -> tuple[float, float]:
    floor, recent = np.inf, {}
    for message, frame in zip(heard, frame_bytes(heard["head"], heard["body"]), strict=True):
        time = message["time"]
        own = sorted(copy for copy in copies[frame.tobytes()] if 0 < copy[0] - time < 2.3)
        receivers = list(dict.fromkeys(receiver for _, receiver in own))
        if len(receivers) < 2:
            continue
        recent |= dict.fromkeys(receivers, time)
        if time >= max(began, heard["time"][0] + _GLITCH_S):
            floor = min(floor, own[1][0])
            lately = [receiver for receiver, last in recent.items() if last > time - 10]
            if _chi2(message, sites[lately]) > _CHI2:
                return floor, own[1][0]
    return floor, np.inf


def _chi2(message: Array, sites: Array) -> float:
    """What is left at the claim, once the time of sending and an honest error are fitted."""
    claim = to_point(message["lat"], message["lon"], message["true_alt_m"])
    true = to_point(message["true_lat"], message["true_lon"], message["true_alt_m"])
    ranges_m = np.linalg.norm(sites - claim, axis=1)
    misfit_m = np.linalg.norm(sites - true, axis=1) - ranges_m
    directions = ((sites - claim) / ranges_m[:, None]) @ np.array(east_north_up(claim)[:2]).T
    misfit_m, directions = misfit_m - misfit_m.mean(), directions - directions.mean(axis=0)
    covariance = _RANGE_M**2 * np.eye(len(sites)) + _CLAIM_M**2 * directions @ directions.T
    return float(misfit_m @ np.linalg.solve(covariance, misfit_m))


@click.command(help=__doc__)
@click.argument("names", nargs=-1, required=True, type=click.Choice([*SUITES, *CASES]))
def main(names: tuple[str, ...]) -> None:
    for name in names:
        found = []
        for case in (CASES[each] for each in SUITES.get(name, [name])):
            for seed in range(1000, 1000 + case.runs):
                found += episodes(replace(case.scenario, seed=seed, world_seed=seed))
        hearers, floor, told = np.array(found).T
        groups = {"all": hearers >= 2} | {f"{n} hearers": hearers == n for n in (2, 3, 4)}
        for group, rows in (groups | {"5 or more": hearers >= 5}).items():
            click.echo(f"{name}, {group} ({rows.sum()}):")
            for limit, delays_s in ("floor", floor[rows]), ("told", told[rows]):
                shares = [f"{np.mean(delays_s <= s):.0%} in {s} s" for s in (5, 30)]
                click.echo(
                    f"  {limit}: {', '.join(shares)}, {np.isfinite(delays_s).mean():.0%} ever, "
                    f"median {np.median(delays_s):.1f} s"
                )


if __name__ == "__main__":
    main()
