import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final

import click
import msgspec

from skywatch.cli._cluster import config_option
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import reading
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.history.archive.opening import THREADS
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.verdicts import NOT_IN_API
from skywatch.history.replay import choosing
from skywatch.history.replay.choosing import Stored
from skywatch.history.replay.findings import findings_naming, is_found_again
from skywatch.history.replay.old_release import OldRelease
from skywatch.history.replay.running import replay

_NEEDS_OLD: Final = "only the release that made them can replay them: name its --old-python"


@click.command()
@click.argument("verdict_ids", nargs=-1)
@click.option("--sample", type=click.IntRange(1), help="Replay this many random verdicts.")
@click.option(
    "--old-python",
    "old_pythons",
    multiple=True,
    type=EXISTING_FILE,
    envvar="SKYWATCH_OLD_PYTHON",
    show_envvar=True,
    help="The Python that has an earlier release, to replay its verdicts. May be repeated.",
)
@config_option
def command(
    verdict_ids: tuple[str, ...], sample: int | None, old_pythons: Sequence[Path], config: Config
) -> None:
    """Compute verdicts again from the stored receptions and model, and print them as JSON lines.

    Exits 0 only if all exist and are identical to the stored ones. If a second look at a backlog
    opened an incident in the name of one, that alert must come out the same too.
    """
    if bool(verdict_ids) == bool(sample):
        raise click.UsageError("give either verdict ids or --sample")
    if problems := asyncio.run(_replay(config, verdict_ids, sample, old_pythons)):
        raise click.ClickException("\n".join(problems))


async def _replay(
    config: Config, verdict_ids: tuple[str, ...], sample: int | None, old_pythons: Sequence[Path]
) -> list[str]:
    async with contextlib.AsyncExitStack() as stack:
        config, store, registry = await stack.enter_async_context(reading(config))
        history, counts = History(config, store, registry, insists=True), config.layout.shard_counts
        history.archive.threads = THREADS
        if sample:
            used = await choosing.engines_used(history, counts)
        else:
            found = await choosing.find_all(history, counts, verdict_ids)
            used = {each.engine for each in found.values() if each}
        old: dict[str, OldRelease] = {}
        for python in old_pythons if used - {ENGINE_VERSION} else []:
            release = await stack.enter_async_context(OldRelease.under(python, history))
            old[await release.engine()] = release
        lacking = used - {ENGINE_VERSION, *old}
        if sample:
            verdicts = await choosing.sample(history, counts, sample, used - lacking)
            problems = _sample_problems(verdicts, lacking)
        else:
            verdicts, problems = _named([(each, found[each]) for each in verdict_ids], lacking)
        if not (verdicts if sample else all(found.values())) and await history.archive.whole_from():
            problems.append("The retention has deleted old verdicts that are not of an incident.")
        async for result in replay(history, verdicts, old):
            if result.computed:
                click.echo(_as_json(result.computed))
            if not result.identical:
                was = result.stored
                problems.append(f"{was['id']} differs from the stored verdict: {_as_json(was)}")
                if not was["incident"] and was["issued"] < await history.archive.whole_from():
                    problems.append("It is past the retention, so some of its input is deleted.")
        async for incident, finding in findings_naming(history, counts, verdicts):
            if await is_found_again(history, finding):
                click.echo(f"The second look that opened {incident} finds it again.", err=True)
            else:
                problems.append(f"the second look that opened {incident} comes out differently")
    return problems


def _sample_problems(verdicts: list[Stored], lacking: set[str]) -> list[str]:
    if not lacking:
        return [] if verdicts else ["the cluster has no verdict yet to sample"]
    models = " and ".join(f"e{engine}-" for engine in sorted(lacking))
    click.echo(f"Verdicts of {models} models are left out, since {_NEEDS_OLD}", err=True)
    return [] if verdicts else ["this release has made no verdict yet"]


def _named(
    found: list[tuple[str, Stored | None]], lacking: set[str]
) -> tuple[list[Stored], list[str]]:
    problems = [f"there is no verdict {name}" for name, stored in found if not stored]
    if old := [name for name, stored in found if stored and stored.engine in lacking]:
        problems.append(f"these verdicts are stored, but {_NEEDS_OLD}: {' '.join(old)}")
    return [stored for _, stored in found if stored and stored.engine not in lacking], problems


def _as_json(row: dict[str, Any]) -> str:
    return msgspec.json.encode({k: v for k, v in row.items() if k not in NOT_IN_API}).decode()
