"""Whether frames that are overdue may still be on their way to this node.

Its log then says that more is to come, which operators see as `partial`. The node is healthy and
has read all that came, so each way of being held up has a sign of its own.
"""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.clock import uptime
from skywatch.core.intake.records import Batch
from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.connections.connection import Connection, Sweep
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.live.ingest.delays.congestion import Congestion
from skywatch.live.ingest.delays.flows import Flows
from skywatch.live.ingest.delays.partition_probe import PartitionProbe
from skywatch.live.ingest.delays.resends import Resends
from skywatch.live.ingest.delays.spools import Spools


class Awaited:
    def __init__(
        self,
        feeders: Feeders,
        batcher: Batcher,
        sending: Callable[[float], dict[Connection, bool]],
        folder: Path,
    ) -> None:
        """`sending` is as for `Resends`."""
        self.on_beast = False  # so a silent Beast connection may hold frames
        self.in_spools = False
        self.held_up: Array = np.zeros(0, np.int64)  # receivers, even if too few for those two
        self.spools = Spools(folder, uptime())
        self._batcher, self._probe, self._resends = (
            batcher,
            PartitionProbe(feeders),
            Resends(sending),
        )
        self._congestion, self._flows = Congestion(), Flows()

    def note_silences(self, cluster_time: float, *, connected: bool) -> None:
        """Call it each tick, before the sockets are read. `connected` is to a majority."""
        self._resends.note_clock(uptime(), cluster_time)
        cut_s = self._probe.cut_for_s()
        self.on_beast = self._resends.are_awaited(uptime(), connected=connected, cut_s=cut_s)

    def note_sweep(self, sweep: Sweep, batch: Batch, *, records: bool) -> None:
        """Call it once that is cut into the batch. `records` is whether the log keeps up."""
        now, batcher = uptime(), self._batcher
        thinned = batcher.feeds.receivers[self._flows.collapsed(batcher.frames_by_feed, now)]
        self._congestion.note(batch.receptions, now, sweep, thinned)
        self._resends.note_congestion(now, self._congestion.lasted_s)
        self.on_beast |= self._congestion.lasted_s > 0 or batcher.is_thawing
        closed = (int(each.sender) for each in sweep.changed if each.relay and each.closed)
        records &= not batcher.is_thawing
        self.in_spools = self.spools.are_awaited(closed, now, records=records)
        self.held_up = self._held_up(now)

    def _held_up(self, now: float) -> Array:
        batcher = self._batcher
        feeds, receivers = batcher.feeds.all_open()
        if batcher.is_thawing:
            return receivers
        stopped = self._flows.stopped(feeds, now, self._congestion.were_late(receivers))
        sending = self._flows.sending(feeds if len(stopped) else stopped, now)
        silent, others = map(batcher.feeds.receivers.take, (stopped, sending))
        silent = silent[~np.isin(silent, others, kind="table")]  # it may have dialled again
        awaited = np.array([*self._resends.receivers, *self.spools.left], np.int64)
        return np.concatenate([silent, awaited, np.flatnonzero(self._congestion.late)])
