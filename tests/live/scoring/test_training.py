from itertools import product

import numpy as np
import pytest

from skywatch.base.packing import digest, pack, unpack
from skywatch.cluster.logs import Shard
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import SAMPLE, SAMPLED_COPY, Samples, joined, no_training
from skywatch.core.intake.records import TICK_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.samples import PackedTraining, bytes_in
from skywatch.live.scoring import training as training_module
from skywatch.live.scoring.training import (
    FOR_CALIBRATOR,
    FOR_LEARNER,
    Receiver,
    Sender,
    pack_spans,
    unpack_spans,
)
from skywatch.storage.log import Inbox, Message
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring.world import sky
from tests.storage.log.fake import World

NOW = 1.8e9
SITES = make_sites([*"abcdefghi"], range(9), range(9), 0.0)


def one_message(*receivers):
    messages, copies = np.zeros(1, SAMPLE), np.zeros(len(receivers), SAMPLED_COPY)
    messages["count"], copies["receiver"] = len(receivers), receivers
    return no_training()._replace(prompt=Samples(messages, copies))


async def test_a_second_of_samples_goes_as_one_note_and_an_empty_second_as_none():
    bus, spans = World(0).store().bus, np.zeros(9, SPAN)
    async with bus.subscribe(FOR_CALIBRATOR) as inbox:
        sender, receiver = Sender(bus, Shard(0, 0, 1), lambda: NOW), Receiver(inbox)
        await sender.send(NOW, SITES, no_training(), spans)
        await sender.send(NOW + 0.4, SITES, one_message(1, 2), spans)
        await sender.send(NOW + 1.0, SITES, one_message(3, 4, 5), spans)
        await sender.send(NOW + 2.0, SITES, no_training(), spans)
        await receiver.wait()
        ((training, _),) = receiver.drain(9)
    assert receiver.now == NOW + 1.0
    assert training.prompt.messages["first"].tolist() == [0, 2]
    assert training.prompt.copies["receiver"].tolist() == [1, 2, 3, 4, 5]


async def test_the_end_of_a_backlog_goes_at_once_and_later_samples_wait_again():
    sender = Sender(shards := Shards(1), Shard(0, 0, 1), lambda: NOW + 4.7)
    for row, at_s in enumerate([1.0, 4.2, 4.6, 4.7]):
        await sender.send(NOW + at_s, SITES, one_message(row), np.zeros(9, SPAN))
    taught = [each.prompt.copies["receiver"].tolist() for each, _ in shards.receiver.drain(9)]
    assert taught == [[0], [1], [2]]


class Shards:
    """Senders and a teacher's receiver. Each sample names its shard and its second."""

    round_trip_s = 0.04

    def __init__(self, count, subject=FOR_CALIBRATOR):
        self.inbox, self.subject = Inbox(), subject
        self.receiver = Receiver(self.inbox)
        self.reshard(0, count)

    def reshard(self, generation, count):
        self.senders = [
            Sender(self, Shard(generation, index, count), lambda: NOW + 100)
            for index in range(count)
        ]

    async def publish(self, subject, data):
        if subject == self.subject:
            self.inbox.put(Message(subject, data))

    async def send(self, shards, seconds, empty=False):
        for shard, second in product(shards, seconds):
            samples = no_training() if empty else one_message(second, shard)
            await self.senders[shard].send(NOW + second, SITES, samples, np.zeros(9, SPAN))

    def taught(self):
        return [tuple(each.prompt.copies["receiver"]) for each, _ in self.receiver.drain(9)]


async def test_a_shard_that_is_ahead_is_kept_until_half_have_got_as_far():
    shards = Shards(5)
    await shards.send([0], range(1, 100))
    await shards.send([1], range(1, 4))
    assert shards.taught() == []
    await shards.send([2, 3, 4], [1, 2])
    assert shards.taught() == [*product([1, 2], range(5))]
    assert shards.receiver.now == NOW + 2


@pytest.mark.parametrize("count", [2, 3, 4, 9])
async def test_half_of_the_shards_can_stop_and_their_backlog_is_dropped(count):
    shards, running = Shards(count), range(count // 2, count)
    await shards.send(running, range(1, 7))
    assert shards.taught() == [*product(range(1, 7), running)]
    await shards.send([0], range(1, 7))
    assert shards.taught() == [(4, 0), (5, 0), (6, 0)]


async def test_a_slow_teacher_keeps_eight_seconds_of_its_own_backlog():
    shards = Shards(1)
    await shards.send([0], range(1, 21))
    assert shards.taught() == [(second, 0) for second in range(13, 21)]


async def test_a_teacher_that_is_behind_takes_the_newest_second_and_every_third_before():
    shards = Shards(2)
    await shards.send([0, 1], range(1, 21))
    taught = [tuple(each.prompt.copies["receiver"]) for each, _ in shards.receiver.drain(9, 3)]
    assert taught == [*product([14, 17, 20], [0, 1])]


async def test_shards_with_no_aircraft_hold_up_nothing():
    shards = Shards(3)
    await shards.send([0], [1, 2])
    await shards.send([1, 2], [1, 2], empty=True)
    assert shards.taught() == [(1, 0), (2, 0)]


async def test_only_the_newest_generation_of_shards_is_waited_for():
    shards = Shards(5)
    await shards.send(range(5), [1])
    shards.reshard(1, 2)
    await shards.send([1], [2])
    assert shards.taught() == [*product([1], range(5)), (2, 1)]


async def test_a_shard_that_is_far_ahead_takes_limited_room_and_crowds_out_no_other(monkeypatch):
    shards = Shards(3)
    await shards.send([0], [1])
    monkeypatch.setattr(training_module, "HELD_BYTES", 2.5 * len(shards.inbox.drain()[0].data))
    await shards.send([0], range(2, 100))
    for second in range(2, 6):
        await shards.send([1, 2], [second])
    taught = shards.taught()
    assert [second for second, shard in taught if shard == 0] == [2, 3]
    assert {*taught} >= {*product([3, 4, 5], [1, 2])}


async def test_a_late_shard_spares_the_learner():
    shards = Shards(1, FOR_LEARNER)
    await shards.send([0], [91, 92])
    assert len(shards.inbox.drain()) == 1


def test_packed_spans_vouch_for_no_more_than_the_real_ones_lately_did():
    ages = [(20.3, 0.4), (9000, 0.1), (9000, 30.1), (9000, 500), (NOW, NOW)]
    spans = np.array([(NOW - began, NOW - ended) for began, ended in ages], SPAN)
    assert unpack_spans(pack_spans(spans, NOW), NOW).tolist() == [
        (NOW - 20, NOW - 0.5),
        (0, NOW - 0.25),
        (0, NOW - 30.25),
        (0, -1),
        (0, -1),
    ]


def test_samples_come_back_whole_from_under_half_of_their_bytes():
    trainings = []
    simulation, (batches, _) = sky()
    engine, model = Engine(), Model.blank(make_sites(*simulation.listed))
    for tick, batch in enumerate(batches[:300], 1):
        trainings.append(engine.tick(batch, model, START + tick * TICK_S, START + tick * TICK_S)[1])
    training = joined(trainings)
    assert len(training.prompt.copies) and len(training.copies)
    data = pack("samples", PackedTraining.of(training))
    copies = training.copies.take(np.argsort(training.copies["id"], kind="stable"))
    copies["stamp"] = 0
    assert digest(unpack("samples", data, PackedTraining).unpacked()) == digest(
        training._replace(copies=copies)
    )
    assert 2 * len(data) < bytes_in(training)
