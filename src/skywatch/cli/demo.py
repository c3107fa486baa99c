import contextlib
import signal
import tempfile
from pathlib import Path

import click

from skywatch.testbed.demo.run import run_demo


@click.command()
@click.option("--browser/--no-browser", default=True, help="Whether to open the console.")
def command(browser: bool) -> None:
    """Run a cluster on a simulated region, and show its alerts beside the injected attacks."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="skywatch-demo-") as folder,
    ):
        run_demo(Path(folder), browser=browser)
