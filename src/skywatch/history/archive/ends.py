"""Asking many logs for their ends.

Each answer takes a fence, which must win against the log's writer. From a distant data centre
that can take many tries, though every server answers. So the limit is far above a command's usual.
"""

import asyncio
from collections.abc import Awaitable, Iterable
from typing import Final, TypeVar

from skywatch.base.errors import SkywatchError

_WAIT_S: Final = 300.0
_T = TypeVar("_T")


async def together(questions: Iterable[Awaitable[_T]]) -> list[_T]:
    try:
        async with asyncio.timeout(_WAIT_S):
            return await asyncio.gather(*questions)
    except TimeoutError as error:
        raise SkywatchError(
            f"a log did not say where it ends in {_WAIT_S:g} s; see `skywatch status`"
        ) from error
