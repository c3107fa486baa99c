"""The options of the commands that an operator runs against a cluster's API."""

import functools
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import click

from skywatch.base.signals import run_until_signalled
from skywatch.cli._paths import EXISTING_FILE
from skywatch.client import Client


def with_client(main: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Run `main(client, **its own options)` until it ends or is interrupted."""

    @click.option(
        "--api",
        multiple=True,
        required=True,
        metavar="URL",
        envvar="SKYWATCH_API",
        show_envvar=True,
        help="A gateway. Give them all, to fail over between them.",
    )
    @click.option(
        "--token",
        required=True,
        envvar="SKYWATCH_TOKEN",
        show_envvar=True,
        help="The operator's token. Prefer the variable, which `ps` does not show.",
    )
    @click.option(
        "--ca",
        type=EXISTING_FILE,
        help="The cluster's tls/ca.pem, if its gateways use its own certificates.",
    )
    @functools.wraps(main)
    def run(api: tuple[str, ...], token: str, ca: Path | None, **options: Any) -> None:
        run_until_signalled(main(Client(api, token.strip(), ca=ca, on_trouble=_report), **options))

    return run


def _report(trouble: str | None) -> None:
    click.echo(f"Delayed: {trouble}." if trouble else "The stream is live.", err=True)
