"""How well `score` tells area events and spells, in fresh worlds with sources on the ground.

    python benchmarks/interference.py FOLDER inland --seeds 1000 1199
    python benchmarks/interference.py FOLDER coast look-alikes --faults

Each world is simulated and judged by the engine once, and kept in FOLDER. A rerun only dispatches
them again, so empty FOLDER after a change to the simulator or the engine. Tune on seeds below 1000.
"""

import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np
from interference_judge import Findings, Judge
from interference_worlds import KINDS, drawn, load, save, scored

from skywatch.offline.results import write_results


def measure(folder: Path, changes: tuple[str, ...], kind: str, seed: int) -> Findings:
    path = folder / f"{'-'.join([kind, *changes])}-{seed}.world"
    if not path.exists():
        save(scored(drawn(kind, seed, changes), is_troubled=kind == "troubled"), path)
    world = load(path)
    with tempfile.TemporaryDirectory() as results:
        write_results(world.outcomes, Path(results), None)
        found = Judge(world, Path(results)).findings()
    return found._replace(faults=[f"{kind} {seed}: {fault}" for fault in found.faults])


def summary(name: str, samples: list[float]) -> str:
    if name.startswith("totals"):
        return f"{sum(samples):,.0f}"
    if not any(word in name for word in ("seconds", "km", "over the")):
        return f"{np.mean(samples):.1%} ({sum(samples):,.0f} of {len(samples):,})"
    median, most = np.quantile(samples, [0.5, 0.95])
    return f"median {median:.1f}, 95% within {most:.1f} (of {len(samples):,})"


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("kinds", nargs=-1, required=True, type=click.Choice(list(KINDS)))
@click.option("--seeds", type=(int, int), default=(1000, 1029), help="The first and the last.")
@click.option("--set", "changes", multiple=True, metavar="NAME=VALUE", help="As in `simulate`.")
@click.option("--jobs", default=2, help="Worlds at once.")
@click.option("--faults", is_flag=True, help="Also list each wrong answer.")
def main(
    folder: Path,
    kinds: tuple[str, ...],
    seeds: tuple[int, int],
    changes: tuple[str, ...],
    jobs: int,
    faults: bool,
) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    worlds = [(kind, seed) for seed in range(seeds[0], seeds[1] + 1) for kind in kinds]
    pooled = defaultdict[str, list[float]](list)
    with ProcessPoolExecutor(jobs, get_context("spawn")) as workers:
        for found in workers.map(partial(measure, folder, changes), *zip(*worlds, strict=True)):
            for name, samples in found.samples.items():
                pooled[name] += samples
            for fault in found.faults if faults else ():
                click.echo(fault)
    for name in sorted(pooled):
        click.echo(f"{name:<60} {summary(name, pooled[name])}")


if __name__ == "__main__":
    main()
