"""The few fields of an entry that planning needs, which cost a download of the whole."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Any, Final, TypeVar, cast

from skywatch.storage.log import Store

_KEPT: Final = 512  # so that a checkpoint's tick is still there for the next segment
_T = TypeVar("_T")


class Facts:
    def __init__(self, store: Store) -> None:
        self.store = store
        self._known = OrderedDict[tuple[str, int], Any]()

    async def of(self, decode: Callable[[bytes], _T], name: str, number: int) -> _T:
        """Give the same `decode` for every entry of one log."""
        if (key := (name, number)) not in self._known:
            self._known[key] = decode((await (await self.store.log(name)).get(number)).data)
        self._known.move_to_end(key)
        if len(self._known) > _KEPT:
            self._known.popitem(last=False)
        return cast(_T, self._known[key])
