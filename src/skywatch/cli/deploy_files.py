import sys
from pathlib import Path

import click

import skywatch
from skywatch.cli._paths import FOLDER

_FILES = Path(skywatch.__file__).with_name("deploy")
_USUAL_PROGRAM = "/opt/skywatch/bin/skywatch"


@click.command()
@click.argument("out", type=FOLDER)
def command(out: Path) -> None:
    """Write the systemd unit, the Prometheus rules and the Grafana dashboard into a folder.

    The unit starts this installation. A file that you have changed there is not replaced.
    """
    program = Path(sys.executable).with_name("skywatch")
    texts = {
        out / each.name: each.read_text().replace(_USUAL_PROGRAM, f'"{program}"')
        for each in sorted(_FILES.iterdir())
    }
    if changed := [
        str(path) for path in texts if path.exists() and path.read_text() != texts[path]
    ]:
        raise click.ClickException(f"{', '.join(changed)} would be replaced; choose another folder")
    out.mkdir(parents=True, exist_ok=True)
    for path, text in texts.items():
        path.write_text(text)
        click.echo(path)
