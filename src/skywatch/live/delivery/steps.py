"""Rebuilds the dispatcher's state from the steps of the alert log."""

import asyncio
from typing import Any, Final, TypeAlias

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.formats.steps import Step, decode_step, encode_step
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.migrations import area_events as earlier
from skywatch.migrations.spells import spells_in
from skywatch.storage.log import Log

CHECKPOINT_STEPS: Final = 256
"""Every step whose number is a multiple of this holds the whole state."""

DispatcherStep: TypeAlias = Step[Dispatcher | None]


def advance(state: Dispatcher, step: Step[Any]) -> None:
    for delivery in step.deliveries:
        state.apply(delivery)
    if step.spells is None:
        earlier.adopt_step(state, step)
    for news in step.events:
        state.areas.take(news)
    for notice in step.notices:
        state.areas.note(notice)
    for gap in step.gaps:
        state.gaps.note(gap)
    for warning in step.warnings:
        state.warnings.note(warning)
    state.save(spells_in(step))
    state.thin(step.settled_until)


def encode(step: Step[Any], state: Dispatcher, number: int) -> bytes:
    """Returns that entry of the alert log. `state` is as the step has left it."""
    step = replace(step, state=None if number % CHECKPOINT_STEPS else state)
    return encode_step(step if edition.in_force >= 3 else earlier.for_edition_2(step))


async def recover(log: Log, last: int) -> tuple[Dispatcher, DispatcherStep | None]:
    """The state after step `last`, and that step. The work does not grow with the log."""
    state, step = Dispatcher(), None
    if last:
        async for entry in log.read(max(last - last % CHECKPOINT_STEPS, 1), last):
            await asyncio.sleep(0)  # a shard's new writer does this beside its first ticks
            step = decode_step(entry.data, DispatcherStep)
            if step.state is None:
                advance(state, step)
                continue
            state = step.state
            if step.spells is None:
                earlier.adopt_checkpoint(state, decode_step(entry.data, earlier.EarlierStep))
    return state, step
