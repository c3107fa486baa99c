"""Finding an entry by something that only rises along a log, such as its time."""

from collections.abc import Awaitable, Callable

from skywatch.storage.log.reader import Entry


async def bisect_log(
    get: Callable[[int], Awaitable[Entry]], first: int, last: int, reached: Callable[[bytes], bool]
) -> int:
    """The first of those entries whose data is `reached`, or `last + 1` if none is."""

    async def entry_reached(number: int) -> bool:
        return reached((await get(number)).data)

    return await bisect_numbers(first, last, entry_reached)


async def bisect_numbers(first: int, last: int, reached: Callable[[int], Awaitable[bool]]) -> int:
    low, high = first, last + 1
    while low < high:
        middle = (low + high) // 2
        low, high = (low, middle) if await reached(middle) else (middle + 1, high)
    return low
