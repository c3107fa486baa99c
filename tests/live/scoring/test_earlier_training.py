"""Samples pass between this release and the last, in both directions."""

import asyncio
from pathlib import Path

import msgspec
import numpy as np

from skywatch.base import edition
from skywatch.cluster.logs import Shard
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import SAMPLED_COPY
from skywatch.live.scoring.training import FOR_CALIBRATOR, Receiver, Sender
from skywatch.storage.log import Inbox, Message
from tests.live.scoring.test_training import NOW, SITES, one_message
from tests.storage.log.fake import World

RELEASED = Path(__file__).with_name("note-of-2335af33.bin").read_bytes()
"""What that release's sender makes of `one_message(3, 4)`."""


async def notes_sent():
    bus = World(0).store().bus
    async with bus.subscribe(FOR_CALIBRATOR) as inbox:
        sender = Sender(bus, Shard(0, 0, 1), lambda: NOW)
        await sender.send(NOW, SITES, one_message(3, 4), np.zeros(9, SPAN))
        await asyncio.sleep(0.05)  # each takes its own time on the way
        return sorted((message.data for message in inbox.drain()), reverse=True)


def taught(notes):
    inbox = Inbox()
    for note in notes:
        inbox.put(Message(FOR_CALIBRATOR, note, ""))
    return [training for training, _ in Receiver(inbox).drain(9)]


def test_a_teacher_takes_the_last_releases_samples_in_its_own_layout():
    (training,) = taught([RELEASED])
    assert training.prompt.copies.dtype == training.settled.copies.dtype == SAMPLED_COPY
    assert training.prompt.copies["receiver"].tolist() == [3, 4]


async def test_the_last_release_is_sent_its_own_layout_until_the_upgrade_is_finished(monkeypatch):
    assert len(await notes_sent()) == 1
    monkeypatch.setattr(edition, "in_force", 1)
    notes = await notes_sent()
    (form, _, ours), (released_form, _, theirs) = (n.partition(b"\n") for n in (notes[1], RELEASED))
    assert form == released_form
    assert msgspec.msgpack.decode(ours)[3] == msgspec.msgpack.decode(theirs)[3][:4]
    assert len(taught(notes)) == 1
