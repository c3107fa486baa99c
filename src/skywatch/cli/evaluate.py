import json
from pathlib import Path

import click
import rich

from skywatch.cli._paths import EXISTING_FOLDER
from skywatch.testbed.evaluation.figures import figures
from skywatch.testbed.evaluation.grade import grade, read_results
from skywatch.testbed.evaluation.report import report
from skywatch.testbed.simulator.saving import read_truth


@click.command()
@click.argument("results", type=EXISTING_FOLDER)
@click.option(
    "--truth", type=EXISTING_FOLDER, required=True, help="The folder that `simulate` wrote."
)
@click.option("--json", "as_json", is_flag=True, help="Print JSON, with the false incidents' IDs.")
def command(results: Path, truth: Path, as_json: bool) -> None:
    """Grade the RESULTS of `score` against the simulator's truth."""
    if missing := [n for n in ("verdicts.parquet", "alerts.parquet") if not (results / n).exists()]:
        raise click.ClickException(f"{results} has no {missing[0]}; give the --out of `score`")
    result = grade(read_truth(truth), *read_results(results))
    if result.counts["unmatched_verdicts"] > result.counts["verdicts"]:
        raise click.ClickException(f"the verdicts in {results} are not of the run in {truth}")
    if as_json:
        click.echo(json.dumps({**figures(result), "false_incidents": result.false_incidents}))
    else:
        rich.print(report({results.name: figures(result)}))
