import socket
import threading
from contextlib import ExitStack

import numpy as np
import pytest

from skywatch.live.ingest.connections import direct
from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.sweep import Feeders


@pytest.mark.parametrize("way", ["alone", "with a helper", "with a helper that gets no core"])
def test_every_byte_comes_once_from_its_own_connection_as_others_come_and_go(way, monkeypatch):
    monkeypatch.setattr(direct, "_MANY", 5000 if way == "alone" else 1)
    rng, feeders, far, sent, got = np.random.default_rng(0), Feeders(), {}, {}, {}

    def sweep():
        still_open, swept = set(feeders), feeders.sweep()
        assert set(swept.plain) == still_open
        assert swept.receivers.tolist() == sorted(each.sender for each in swept.plain)
        for each in swept.changed:  # as a batcher would
            got[each], each.unread = got[each] + each.unread, b""
            each.feed = each.sender
        for place, each in enumerate(swept.plain):
            got[each] += (data := swept.reads.of(place))
            assert not data or swept.feeds[place] == swept.receivers[place] == each.sender
        assert feeders.roll.feeds.tolist() == feeders.roll.receivers.tolist()

    with ExitStack() as stack:
        if "no core" in way:
            direct._HELPER.submit((released := threading.Event()).wait)
            stack.callback(released.set)
        for _ in range(200):
            for row in rng.integers(1000, size=rng.integers(3)).tolist():
                near, other = map(stack.enter_context, socket.socketpair())
                near.setblocking(False)
                far[each := Connection(near, row)], sent[each], got[each] = other, b"", b""
                feeders.add(each)
            for each, link in list(far.items()):
                sent[each] += (data := rng.bytes(rng.choice([0, 50, 20_000], p=[0.3, 0.68, 0.02])))
                link.sendall(data)
                if (chance := rng.random()) < 0.02:
                    far.pop(each).close()
                elif chance < 0.04:
                    feeders.close([each])
                    del far[each]
                elif chance < 0.06:
                    feeders.reassign(each, int(rng.integers(1000)))
            sweep()
        sweep()
    assert got == sent and len(feeders) == len(far) > 5
