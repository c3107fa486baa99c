"""Opens what a cluster has stored, for the commands that read it in bulk."""

import contextlib
import tempfile
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from skywatch.base.errors import InputError
from skywatch.cli._progress import progress_bar
from skywatch.cli._selecting import Wanted
from skywatch.cluster.access import majority_answers
from skywatch.cluster.config import Config
from skywatch.cluster.logs import ALERTS
from skywatch.cluster.registry import Registry
from skywatch.cluster.supervision.stopped import reading
from skywatch.history.archive import export
from skywatch.history.archive.ends import together
from skywatch.history.archive.past import History
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import Selection
from skywatch.storage.log import Store


class Stored(NamedTuple):
    history: History
    extent: export.Extent
    selection: Selection
    registry: Registry


@contextlib.asynccontextmanager
async def stored(
    config: Config, wanted: Wanted, operator: str | None, *, judged_only: bool = False
) -> AsyncIterator[Stored]:
    """With `judged_only`, the extent has just the selected aircraft's verdicts and tracks."""
    async with reading(config) as (config, store, registry):
        last = await last_step(config, store) if wanted.episodes else 0
        selection, _ = await wanted.selection(store, last)
        if judged_only:
            extent = await export.judged_extent(store, config.layout, selection.aircraft)
        else:
            extent = await export.extent_of(store, config.layout)
        async with majority_answers(config):
            await registry.refresh()
        if operator is not None:
            require_operator(registry, operator)
        yield Stored(History(config, store, registry, insists=True), extent, selection, registry)


def require_operator(registry: Registry, name: str) -> None:
    if name not in registry.operators:
        raise InputError(f"there is no operator with the id {name!r}")


async def last_step(config: Config, store: Store) -> int:
    async with majority_answers(config):
        alerts = await store.log(ALERTS)
    return (await together([alerts.last()]))[0]


async def gathered(
    config: Config, out: Path, wanted: Wanted, stack: contextlib.ExitStack
) -> tuple[Recording, list[str], list[str]]:
    """Also returns each row's receiver, and the lost machines that may hold more."""
    async with stored(config, wanted, None) as (history, extent, selection, registry):
        layout = registry.layout or config.layout
        lost = [*filter(layout.takes_feeders, layout.lost)]
        if selection.areas:
            inside = await export.spells_in(history, extent, selection)
            selection = Selection(selection.period, (*selection.spells, inside))
        rows = await export.rows_within(history.store, extent, export.with_twins(selection))
        ids = [receiver.id for receiver in registry.receivers]
        scratch = tempfile.TemporaryDirectory(prefix=f"{out.name}.", dir=out.parent)
        recording = Recording(Path(stack.enter_context(scratch)), rows, ids, selection)
        stack.callback(recording.close)
        with progress_bar() as bar:
            task = bar.add_task("Reading", total=None if selection.spells else rows)
            advance = partial(bar.advance, task)
            await export.gather(history, extent, selection, recording, advance)
        return recording, ids, lost
