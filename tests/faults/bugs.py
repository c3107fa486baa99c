"""Bugs to plant in a copy of the source, to show that each check can fail."""

import shutil
from pathlib import Path
from typing import NamedTuple

import skywatch


class Bug(NamedTuple):
    breaks: str  # the promise
    fault: str  # which brings it out
    file: str
    old: str
    new: str


BUGS = {
    "old disks may vote": Bug(
        "recorded once",
        "old-majority",
        "storage/log/server/gate.py",
        "if obstacle is None:",
        "if True:",
    ),
    "ingest drops what waits": Bug(
        "recorded once",
        "crash-two-replicas",
        "live/ingest/recorder.py",
        "not any(map(len, self._cuts[-1].batch))",
        "True",
    ),
    "verdicts name the wrong copies": Bug(
        "shown only if recorded",
        "crash-scorer",
        "core/engine/tables.py",
        "from_arrays(offsets, used)",
        "from_arrays(offsets, used + 1)",
    ),
    "archivers shelve a share twice": Bug(
        "archived by all",
        "crash-sharing-archiver",
        "storage/archive/sharing.py",
        "edge(*ends, place + 1) - 1)",
        "min(edge(*ends, place + 1), ends[1]))",
    ),
    "scorers skip a backlog": Bug(
        "no silence (inferred)",
        "crash-every-scorer",
        "live/scoring/pacer.py",
        "return Step(now, self.consumed, cuts,",
        "return Step(now, self.consumed, cuts if clock - now < 5 else [],",
    ),
    "revisions are not numbered": Bug(
        "one seq a message (inferred)",
        "freeze-ingest",
        "core/engine/tables.py",
        'rows["revision"].astype(np.int64)',
        'rows["revision"].astype(np.int64) * 0',
    ),
    "a backlog is judged as it comes": Bug(
        "in message order (inferred)",
        "freeze-everything",
        "live/ingest/cutter.py",
        "receptions = batch.receptions\n",
        'receptions = batch.receptions; receptions["lag_s"] = 0\n',
    ),
    "gateways reverse a burst": Bug(
        "in sequence",
        "crash-scorer",
        "live/gateway/verdicts.py",
        'b",".join(parts)',
        'b",".join(parts[::-1])',
    ),
    "gateways disagree": Bug(
        "one id, one content",
        "crash-gateway",
        "live/gateway/encoding.py",
        "verdicts = shown.verdicts",
        'verdicts = shown.verdicts; verdicts["time"] += __import__("os").getpid() / 1e3',
    ),
    "resuming repeats a tick": Bug(
        "numbered revisions",
        "crash-gateway",
        "live/gateway/events.py",
        'int(each.rstrip("v"))',
        'int(each.rstrip("v")) - 1',
    ),
    "resuming skips a tick": Bug(
        "nothing skipped",
        "crash-gateway",
        "live/gateway/events.py",
        'int(each.rstrip("v"))',
        'int(each.rstrip("v")) + 1',
    ),
    "suspects go only where they claim": Bug(
        "sent where heard",
        "crash-gateway",
        "live/delivery/regions.py",
        'table["route_true_lat"]]',
        'table["route_true_lat"] * np.nan]',
    ),
    "borders are misplaced": Bug(
        "nothing foreign",
        "crash-gateway",
        "live/delivery/regions.py",
        'table["route_lon"], table["route_true_lon"]',
        'table["route_lon"] - 0.1, table["route_true_lon"]',
    ),
    "aircraft are given up early": Bug(
        "lost is deserved",
        "crash-scorer",
        "core/engine/visit.py",
        "LOST_S = 10.0",
        "LOST_S = 9.0",
    ),
    "resuming forgets lost aircraft": Bug(
        "lost is told",
        "crash-gateway",
        "live/gateway/verdicts.py",
        'yield event(b"lost", place.id(), share.lost)',
        'yield event(b"lost", place.id(), share.lost) if self.since else b""',
    ),
    "gateways fall silent in an outage": Bug(
        "streams stay alive (speed)",
        "crash-every-scorer",
        "live/gateway/verdicts.py",
        "if now < self._status_due and delayed == self._delayed:",
        "if (now < self._status_due or delayed) and delayed == self._delayed:",
    ),
    "gateways never say delayed": Bug(
        "delay is shown",
        "crash-every-scorer",
        "live/gateway/verdicts.py",
        "delayed = not through or is_delayed(self.feed, lag_s)",
        "delayed = False",
    ),
    "gateways stay slow after a start": Bug(
        "on time (speed)",
        "crash-gateway",
        "live/gateway/feed.py",
        "self.rings[shard].add(Page(number, tick))",
        "self.rings[shard].add(Page(number, tick)); await asyncio.sleep(6 * (number % 100 == 0))",
    ),
    "thin coverage is shown as clean": Bug(
        "no false clean",
        "crash-ingest",
        "live/gateway/encoding.py",
        "verdicts = shown.verdicts",
        'verdicts = shown.verdicts; verdicts["verdict"]['
        'verdicts["verdict"] == Verdict.INSUFFICIENT_COVERAGE] = Verdict.CLEAN',
    ),
    "alerts name the wrong aircraft": Bug(
        "no false incident",
        "crash-dispatcher",
        "formats/alerts.py",
        "heard_lat=lat,",
        "aircraft=change.aircraft[::-1], heard_lat=lat,",
    ),
    "a takeover forgets incidents": Bug(
        "one incident an episode",
        "crash-scorer",
        "live/scoring/scorer.py",
        "self._bookmark = self._replica.progress.checkpoint",
        "self._bookmark = self._replica.progress.checkpoint; self._replica.engine = Engine()",
    ),
    "incidents close early": Bug(
        "closes when cleared",
        "long-freeze-machine",
        "core/engine/incidents.py",
        "_CLEARING_S = 30.0",
        "_CLEARING_S = 25.0",
    ),
    "closings are not sent": Bug(
        "closes when cleared",
        "long-freeze-machine",
        "live/delivery/dispatch.py",
        "if name in self.closed or",
        'if change.state == "closed" or name in self.closed or',
    ),
    "webhooks skip alerts": Bug(
        "webhooks get every alert",
        "crash-every-dispatcher",
        "live/delivery/webhooks.py",
        "await self._send(http, operator, hook, delivery)",
        "seq % 5 == 4 or await self._send(http, operator, hook, delivery)",
    ),
    "acks are not kept": Bug(
        "each alert once",
        "crash-gateway",
        "live/gateway/streams.py",
        "await gateway.acks.advance(operator.id, body.seq)",
        "pass",
    ),
    "dispatchers skip a backlog": Bug(
        "alerts are kept",
        "crash-every-dispatcher",
        "live/delivery/turn.py",
        "self._unsaved += self._state.dispatch(tick.outcome, tick.routes)",
        "self._unsaved += self._state.dispatch(tick.outcome, tick.routes) "
        "if self._now() - tick.progress.issued < 5 else []",
    ),
    "a takeover is not recorded": Bug(
        "replays exactly",
        "crash-scorer",
        "live/scoring/scorer.py",
        "self._bookmark = self._replica.progress.checkpoint",
        "self._bookmark = self._replica.progress.checkpoint; self._replica.engine = Engine()",
    ),
    "ingest never refuses": Bug(
        "no majority, no pretence",
        "crash-two-replicas",
        "live/ingest/recorder.py",
        "if self._ticks_waited > STALLED_TICKS and",
        "if False and",
    ),
    "status overlooks keepers": Bug(
        "status is true",
        "crash-keeper",
        "cluster/health.py",
        "ready=not problems",
        'ready=all("keeper" in problem for problem in problems)',
    ),
    "gateways queue for slow clients": Bug(
        "bounded memory",
        "stalled-clients",
        "live/gateway/streams.py",
        "await self.response.write(events)",
        "self._request.transport.set_write_buffer_limits(1 << 30); "
        "await self.response.write(events)",
    ),
}


def plant(bug, folder):
    """Returns the folder to put on PYTHONPATH."""
    source = shutil.copytree(Path(skywatch.__file__).parent, folder / "src" / "skywatch")
    text = (source / bug.file).read_text()
    assert text.count(bug.old) == 1, f"{bug.file} has changed: find a new place for this bug"
    (source / bug.file).write_text(text.replace(bug.old, bug.new))
    return source.parent
