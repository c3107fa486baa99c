import asyncio
import contextlib
from pathlib import Path
from typing import Any, Final

import click
import msgspec

from skywatch.cli._cluster import config_option
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster.access import connect
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import storage_running
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.verdicts import NOT_IN_API
from skywatch.history.replay import choosing
from skywatch.history.replay.choosing import Stored
from skywatch.history.replay.old_release import OldRelease
from skywatch.history.replay.running import replay

_NEEDS_OLD: Final = "only the release that made them can replay them: name its --old-python"


@click.command()
@click.argument("verdict_ids", nargs=-1)
@click.option("--sample", type=click.IntRange(1), help="Replay this many random verdicts.")
@click.option(
    "--old-python",
    type=EXISTING_FILE,
    envvar="SKYWATCH_OLD_PYTHON",
    show_envvar=True,
    help="The Python that has the release before this one, to replay that release's verdicts.",
)
@config_option
def command(
    verdict_ids: tuple[str, ...], sample: int | None, old_python: Path | None, config: Config
) -> None:
    """Compute verdicts again from the stored receptions and model, and print them as JSON lines.

    Exits 0 only if all exist and are identical to the stored ones.
    """
    if bool(verdict_ids) == bool(sample):
        raise click.UsageError("give either verdict ids or --sample")
    if problems := asyncio.run(_replay(config, verdict_ids, sample, old_python)):
        raise click.ClickException("\n".join(problems))


async def _replay(
    config: Config, verdict_ids: tuple[str, ...], sample: int | None, old_python: Path | None
) -> list[str]:
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(storage_running(config))
        store, registry = await stack.enter_async_context(connect(config))
        history, counts = History(config, store), (registry.layout or config.layout).shard_counts
        if sample:
            verdicts, problems = await _sample(history, counts, sample, bool(old_python))
        else:
            found = await choosing.find_all(history, counts, verdict_ids)
            verdicts = [stored for each in verdict_ids if (stored := found[each])]
            problems = [f"there is no verdict {each}" for each in verdict_ids if not found[each]]
        old, old_release = [each.verdict["id"] for each in verdicts if each.is_old], None
        if old and old_python:
            old_release = await stack.enter_async_context(OldRelease.under(old_python, history))
        elif old:
            problems.append(f"these verdicts are stored, but {_NEEDS_OLD}: {' '.join(old)}")
            verdicts = [each for each in verdicts if not each.is_old]
        async for result in replay(history, verdicts, old_release):
            if result.computed:
                click.echo(_as_json(result.computed))
            if not result.identical:
                was = result.stored
                problems.append(f"{was['id']} differs from the stored verdict: {_as_json(was)}")
                if not was["incident"] and was["issued"] < await history.archive.whole_from():
                    problems.append("It is past the retention, so some of its input is deleted.")
    return problems


async def _sample(
    history: History, counts: list[int], size: int, with_old: bool
) -> tuple[list[Stored], list[str]]:
    verdicts = await choosing.sample(history, counts, size, with_old=with_old)
    if not with_old and await choosing.has_old_ticks(history, counts):
        click.echo(f"Verdicts from before the upgrade are left out, since {_NEEDS_OLD}", err=True)
        return verdicts, [] if verdicts else ["this release has made no verdict yet"]
    return verdicts, [] if verdicts else ["the cluster has made no verdict yet"]


def _as_json(row: dict[str, Any]) -> str:
    return msgspec.json.encode({k: v for k, v in row.items() if k not in NOT_IN_API}).decode()
