"""The options that name a place in an S3-compatible store."""

import os
import re
from collections.abc import Callable
from typing import Any, TypeVar

import click

from skywatch.cluster.registry import ObjectStore
from skywatch.history.archive.s3 import TemporaryAccess

_Command = TypeVar("_Command", bound=Callable[..., Any])
_KEYS = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
SESSION_TOKEN = "AWS_SESSION_TOKEN"


def store_options(command: _Command) -> _Command:
    endpoint = click.option(
        "--endpoint",
        envvar="AWS_ENDPOINT_URL",
        show_envvar=True,
        metavar="URL",
        help=f"The store's address. Its key is taken from {' and '.join(_KEYS)}.",
    )
    names = "AWS_REGION", "AWS_DEFAULT_REGION"
    region = click.option("--region", envvar=names, default="us-east-1", show_default=True)
    return endpoint(region(command))


def is_url(text: str) -> bool:
    return "://" in text


def store_at(url: str, endpoint: str | None, region: str) -> ObjectStore:
    """Keys come only from the environment, since anyone can see a command line."""
    url = url.rstrip("/")
    if not re.fullmatch(r"s3://[a-z0-9][a-z0-9.-]+(/\w[\w.=-]*)*", url, re.ASCII):
        raise click.UsageError(
            f"{url} is not s3://BUCKET or s3://BUCKET/PREFIX, in letters, digits and . - _ ="
        )
    if not re.fullmatch(r"https?://[\w.:\[\]-]+(/[\w~-][\w.~-]*)*/?", endpoint or "", re.ASCII):
        raise click.UsageError(
            "give --endpoint, such as https://s3.eu-north-1.amazonaws.com"
            + ": it may have a port and a plain path, and nothing more" * bool(endpoint)
        )
    if not re.fullmatch(r"[\w-]+", region, re.ASCII):
        raise click.UsageError(f"{region!r} is not a region")
    key_id, secret = (os.environ.get(name, "").strip() for name in _KEYS)
    if not all(re.fullmatch("[!-~]+", each) for each in (key_id, secret)):
        raise click.UsageError(f"set {' and '.join(_KEYS)} to the store's key")
    if not re.fullmatch("[!-~]*", token := os.environ.get(SESSION_TOKEN, "").strip()):
        raise click.UsageError(f"{SESSION_TOKEN} is not a session token")
    fields = url, str(endpoint).rstrip("/"), region, key_id, secret
    return TemporaryAccess(*fields, session_token=token) if token else ObjectStore(*fields)
