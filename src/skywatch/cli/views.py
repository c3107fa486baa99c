from pathlib import Path

import click

from skywatch.offline.views import views_sql


@click.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--days", default="*", help="A day in UTC, or a pattern such as '2027-01-*'.")
def command(folder: Path, days: str) -> None:
    """Print the SQL that gives DuckDB views of the archive, in a cluster's folder or a backup.

    They are of the files that are there now: `receptions`, `verdicts`, `tracks`, `alerts`,
    `area_events` and `uptimes`.
    """
    click.echo(views_sql(folder, days))
