"""Marks the sampled copies that must teach nothing."""

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.records import HEARSAY
from skywatch.core.model.radios import is_set_aside


@kernel
def screen(messages: Array, copies: Array, radios: Array) -> None:
    """Make hearsay of a receiver's repeats of a message, and of all from one that is set aside."""
    for message in messages:
        for row in range(message.first, message.first + message.count):
            copy = copies[row]
            hearsay = is_set_aside(radios[copy.receiver])
            for earlier in range(message.first, row):
                hearsay |= copies[earlier].receiver == copy.receiver
            copy.flags |= HEARSAY * hearsay
