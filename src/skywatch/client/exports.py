"""Asking for a file of an operator's past, and saving it."""

from pathlib import Path
from typing import Final, Literal, TypeAlias

import aiohttp

from skywatch.client.queries import Export, query_of

EXPORT_S: Final = 615.0
"""A gateway takes up to five minutes to make a file, and as long to send it."""
Kind: TypeAlias = Literal["verdicts", "alerts", "tracks", "spells", "coverage"]
_CONTENT_TYPES: Final = "text/csv", "application/vnd.apache.parquet"


def path_for(kind: Kind, out: Path, wanted: Export) -> str:
    form = "csv" if out.suffix.lower() == ".csv" else "parquet"
    return f"/v1/export/{kind}.{form}?{query_of(wanted)}"


async def save(out: Path, response: aiohttp.ClientResponse) -> None:
    """The file appears only once it is whole."""
    if response.content_type not in _CONTENT_TYPES:
        raise aiohttp.ClientPayloadError("the answer is not a gateway's")
    unfinished = out.with_name(out.name + ".part")
    try:
        with unfinished.open("wb") as file:
            async for chunk in response.content.iter_any():
                file.write(chunk)
        unfinished.replace(out)
    finally:
        unfinished.unlink(missing_ok=True)
