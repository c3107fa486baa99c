"""People's acknowledgements and dismissals of incidents. They never move a delivery cursor."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Annotated, Any, Final, Literal, TypeAlias

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.storage.log import Conflict, Entry, Ledger, Trimmed

FORMAT: Final = "mark/2"
WHOLE_FORMAT: Final = "marks/3"
LONGEST_NOTE: Final = 500
_FIRST_FORMAT, _SECOND_WHOLE_FORMAT = "mark/1", "marks/2"  # without notes or names
_FIRST_WHOLE_FORMAT: Final = "marks/1"  # or times
LEAST_TO_COMPACT = 256 << 10
"""The ledger is cut back to one entry once the changes outweigh both that entry and this."""

Mark: TypeAlias = Literal["acknowledged", "dismissed"] | None


class Marking(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    incidents: list[str]  # an area event's ID marks the event, and none of its incidents
    mark: Mark | UnsetType = UNSET  # None takes a mark back. A note alone leaves it as it is.
    renewed: float | None = None  # the newest renewal that the person has been shown; 0 for none
    note: Annotated[str, msgspec.Meta(max_length=LONGEST_NOTE)] | None = None
    replaces: str | None = None  # the note that the person has been shown; empty for none


class OtherNote(Exception):
    """The saved note is not the one that was to be replaced."""


class Made(msgspec.Struct, frozen=True, array_like=True):
    mark: Mark
    covers: float  # the renewals up to this time
    note: str | None = None
    by: str | None = None  # the token's name, or else its id
    time: float | None = None
    noted_by: str | None = None  # unless the note came with this mark
    keeps_note: bool = False  # an earlier release's mark with no note erased it
    covers_less: dict[str, float] | None = None  # in place of `covers`, for some of a change's IDs

    def of(self, name: str) -> "Made":
        """One ID's share of a change."""
        if not self.covers_less:
            return self
        return replace(self, covers=self.covers_less.get(name, self.covers), covers_less=None)

    def after(self, earlier: "Made") -> "Made":
        """Only a new note replaces a note. An empty one erases it."""
        if self.keeps_note and self.note is None and earlier.note:
            return replace(self, note=earlier.note, noted_by=earlier.noted_by or earlier.by)
        return self


_UNMARKED: Final = Made(None, 0.0)
_Whole: TypeAlias = dict[str, dict[str, Made]]  # by operator and incident


class Marks:
    """An incident has one mark for each operator at most, so every gateway holds them all."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._marks: _Whole = {}
        self._number = 0
        self._whole_bytes = self._change_bytes = 0
        self._grown = asyncio.Condition()
        self._putting = asyncio.Lock()  # so that a flood of marks cannot starve compaction

    def told(self, operator: str, incident: str, renewed: float | None = None) -> dict[str, Any]:
        """A mark covers what the person could have seen, and not a spoof renewed since."""
        made = self._made(operator, incident)
        stands = made.covers >= (renewed or 0.0)
        return {
            "mark": made.mark if stands else None,
            "lapsed_mark": None if stands else made.mark,
            "marked_by": made.by,
            "marked": made.time,
            "note": made.note or None,
            "noted_by": (made.noted_by or made.by) if made.note else None,
        }

    async def put(
        self, operator: str, incidents: list[str], made: Made, replaces: str | None = None
    ) -> None:
        """Returns once it is saved, and `told` shows it on any gateway that has caught up."""
        await self._save(operator, incidents, lambda: made, replaces, is_blind=replaces is None)

    async def put_note(
        self, operator: str, name: str, note: str, by: str, replaces: str | None = None
    ) -> None:
        """Saves the standing mark again with this note, unless another entry comes between."""

        def noted() -> Made:
            return replace(self._made(operator, name), note=note, noted_by=by)

        await self._save(operator, [name], noted, replaces, is_blind=False)

    async def _save(
        self,
        operator: str,
        names: list[str],
        make: Callable[[], Made],
        replaces: str | None,
        *,
        is_blind: bool,
    ) -> None:
        """A change is blind if it does not depend on what is saved."""
        number = 0
        async with self._putting:
            if is_blind:
                number = await self._ledger.append(pack(FORMAT, (operator, names, make())))
            while not number:
                await self._reach(await self._ledger.last())
                made, notes = make(), {self._made(operator, name).note or "" for name in names}
                if replaces is not None and notes - {replaces, made.note}:  # its own, on a retry
                    raise OtherNote
                with contextlib.suppress(Conflict):
                    entry = pack(FORMAT, (operator, names, made))
                    number = await self._ledger.append(entry, after=self._number)
            await self._reach(await self._ledger.last_of_majority(number))
            if self._change_bytes > max(self._whole_bytes, LEAST_TO_COMPACT):
                await self._compact()

    def _made(self, operator: str, name: str) -> Made:
        return self._marks.get(operator, {}).get(name, _UNMARKED)

    async def catch_up(self) -> None:
        """With every `put` that has returned, on any gateway. It needs no leader."""
        await self._reach(await self._ledger.last_of_majority(self._number))

    async def follow(self) -> None:
        first = 1
        while True:
            try:
                async for entry in self._ledger.follow(first):
                    self._take(entry)
                    async with self._grown:
                        self._grown.notify_all()
            except Trimmed as trimmed:
                first = trimmed.first  # an entry that holds every mark

    def _take(self, entry: Entry) -> None:
        if entry.data.startswith(b"marks/"):
            self._marks = _whole(entry.data)
            self._whole_bytes, self._change_bytes = len(entry.data), 0
        else:
            operator, incidents, made = _change(entry.data)
            own = self._marks.setdefault(operator, {})
            own |= {name: made.of(name).after(own.get(name, _UNMARKED)) for name in incidents}
            self._change_bytes += len(entry.data)
        self._number = entry.number

    async def _compact(self) -> None:
        """If another mark comes in between, a later `put` tries again."""
        with contextlib.suppress(Conflict):
            whole = pack(WHOLE_FORMAT, self._marks)
            await self._ledger.trim(await self._ledger.append(whole, after=self._number))

    async def _reach(self, number: int) -> None:
        async with self._grown:
            await self._grown.wait_for(lambda: self._number >= number)


def _change(data: bytes) -> tuple[str, list[str], Made]:
    if not data.startswith(_FIRST_FORMAT.encode()):
        return unpack(FORMAT, data, tuple[str, list[str], Made])
    operator, marking, covers = unpack(_FIRST_FORMAT, data, tuple[str, Marking, float])
    return operator, marking.incidents, Made(marking.mark or None, covers)


def _whole(data: bytes) -> _Whole:
    if not data.startswith(_FIRST_WHOLE_FORMAT.encode()):
        return unpack(WHOLE_FORMAT, data, _Whole, (_SECOND_WHOLE_FORMAT,))
    old = unpack(_FIRST_WHOLE_FORMAT, data, dict[str, dict[str, Mark]])
    return {who: {name: Made(mark, 0.0) for name, mark in own.items()} for who, own in old.items()}
