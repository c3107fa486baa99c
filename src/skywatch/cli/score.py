import asyncio
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from skywatch.base.jit import Array, is_compiled
from skywatch.cli._bulk import bulk_work
from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.cli._progress import progress_bar
from skywatch.core.engine.judging.fingerprint.rivals import FINEST_KM
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.visit import visit
from skywatch.core.intake.quarantine import ADVICE, Reason
from skywatch.core.model.model import Model
from skywatch.core.model.radios import describe_set_aside
from skywatch.live.delivery.regions import Regions
from skywatch.offline.files.overlap import ahead
from skywatch.offline.files.receivers import read_receivers
from skywatch.offline.files.recordings import count_rows
from skywatch.offline.other_frames import read_with_other_frames
from skywatch.offline.parallel import pipeline_for
from skywatch.offline.results import Totals, write_results

_NAMED = 5
_CHUNKS_AHEAD = 8


@click.command()
@click.argument("recordings", nargs=-1, required=True, type=EXISTING_FILE)
@click.option("--receivers", required=True, type=EXISTING_FILE, help="CSV of id,lat,lon,alt_m.")
@click.option("--out", required=True, type=FOLDER, help="Folder for the verdicts and alerts.")
@click.option(
    "--operators", type=EXISTING_FILE, help="GeoJSON regions; adds `operators` to the alerts."
)
@click.option("--model", type=FOLDER, help="Start from this saved model, not from nothing.")
@click.option("--save-model", type=FOLDER, help="Save what has been learned to this folder.")
def command(
    recordings: tuple[Path, ...],
    receivers: Path,
    out: Path,
    operators: Path | None,
    model: Path | None,
    save_model: Path | None,
) -> None:
    """Judge recordings with the cluster's engine, as fast as possible."""
    sites = read_receivers(receivers).sites
    regions = Regions.read(operators) if operators else None
    start = Model.load(model).for_sites(sites) if model else Model.blank(sites)
    if save_model:
        save_model.mkdir(parents=True, exist_ok=True)  # fail now, not after the run
    if not is_compiled(visit):
        _compile()
    timing = _TimingUse()
    with bulk_work(), closing(pipeline_for(start)) as pipeline:
        outcomes = pipeline.run(timing.note_clocks(_frames(recordings, sites.ids)))
        totals = write_results(timing.note_checks(outcomes), out, regions)
        if save_model:
            pipeline.final_model().save(save_model)
        quarantined = pipeline.quarantined()
    click.echo(_summary(totals, out))
    if timing.has_clocks and not timing.has_checked:
        click.echo(
            "The recording has clocks, but they cleared no position, so small spoofs would be "
            "missed. `clock` must count 12 MHz ticks, and several receivers must share a sky."
        )
    for line in describe_set_aside(sites.ids, pipeline.model.radios):
        click.echo(line)
    for line in _quarantines(quarantined, sites.ids):
        click.echo(line)


class _TimingUse:
    """Watches the input and the output go by, to tell whether the clocks were of any use."""

    has_clocks = has_checked = False

    def note_clocks(self, chunks: Iterator[Array]) -> Iterator[Array]:
        for frames in chunks:
            self.has_clocks = self.has_clocks or bool(frames["clock"].any())
            yield frames

    def note_checks(self, outcomes: Iterator[Outcome]) -> Iterator[Outcome]:
        for outcome in outcomes:
            resolutions_km = outcome.verdicts["resolution_km"]
            self.has_checked = self.has_checked or bool((resolutions_km < FINEST_KM).any())
            yield outcome


def _compile() -> None:
    """On every core. Left to the first tick, it would all be done on one."""
    from skywatch.cluster.supervision.compiling import run_compile_jobs  # slow, and seldom needed

    with progress_bar() as bar, TemporaryDirectory() as logs:
        task = bar.add_task(what := "Compiling, once for each release", total=None)

        def tell(done: str) -> None:
            bar.update(task, description=f"{what}: {done} parts done")

        asyncio.run(run_compile_jobs(Path(logs), tell))


def _summary(totals: Totals, out: Path) -> str:
    clean, suspect = totals.kinds["clean"], totals.kinds["suspect"]
    messages = totals.kinds.total()
    lines = [
        f"{messages + totals.revisions:,} verdicts and {totals.incidents:,} incidents "
        f"written to {out}",
        f"{messages:,} messages: {clean:,} clean, {suspect:,} suspect, "
        f"{messages - clean - suspect:,} insufficient_coverage; "
        f"{totals.late:,} were late, and {totals.revisions:,} were revised",
    ]
    if totals.no_fix:
        jams = totals.events["jamming"]
        lines.append(
            f"{len(totals.no_fix):,} aircraft had no fix; area events of jamming: {jams:,}"
        )
    if totals.tracked:
        lines.append(f"{len(totals.tracked):,} aircraft were tracked from arrival times")
    if messages and not clean + suspect:
        lines.append("No position could be checked, so this says nothing about spoofing.")
    return "\n".join(lines)


def _quarantines(reasons: dict[int, Reason], ids: list[str]) -> Iterator[str]:
    for reason in sorted(set(reasons.values())):
        names = [ids[row] for row, own in reasons.items() if own == reason]
        more = f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else ""
        yield f"Quarantined {', '.join(names[:_NAMED])}{more}: {ADVICE[reason]}"


def _frames(recordings: tuple[Path, ...], ids: list[str]) -> Iterator[Array]:
    with progress_bar() as bar:
        task = bar.add_task("Scoring", total=count_rows(recordings))
        for frames in ahead(read_with_other_frames(recordings, ids), _CHUNKS_AHEAD):
            yield frames
            bar.update(task, completed=int(frames["id"][-1]))
