import os
import sys
from pathlib import Path

import click

import skywatch
from skywatch.cli._paths import FOLDER

_FILES = Path(skywatch.__file__).with_name("deploy")
_USUAL_HOME = "/opt/skywatch"


@click.command()
@click.argument("out", type=FOLDER)
def command(out: Path) -> None:
    """Write the systemd unit, the Prometheus rules and the Grafana dashboard into a folder.

    The unit starts this installation. A file that you have changed there is not replaced.
    """
    texts = {out / each.name: _for_here(each.read_text()) for each in sorted(_FILES.iterdir())}
    if changed := [
        str(path) for path in texts if path.exists() and path.read_text() != texts[path]
    ]:
        raise click.ClickException(f"{', '.join(changed)} would be replaced; choose another folder")
    out.mkdir(parents=True, exist_ok=True)
    for path, text in texts.items():
        path.write_text(text)
        click.echo(path)


def _for_here(text: str) -> str:
    """The unit hides every home folder, so it must be given back what it runs from."""
    folders = {sys.prefix, os.path.realpath(sys.base_prefix), sys.base_prefix, _FILES.parents[1]}
    program = Path(sys.executable).with_name("skywatch")
    bound = " ".join(sorted({f'"{each}"' for each in folders}))
    text = text.replace(f"{_USUAL_HOME}/bin/skywatch", f'"{program}"')
    return text.replace(f"BindReadOnlyPaths={_USUAL_HOME}", f"BindReadOnlyPaths={bound}")
