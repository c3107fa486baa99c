"""Bugs to plant in a copy of the source, to show that each check can fail."""

import shutil
from pathlib import Path
from typing import NamedTuple

import skywatch
from skywatch.testbed.simulator.live import Route


class Bug(NamedTuple):
    breaks: str  # the promise
    fault: str  # which brings it out
    file: str
    old: str
    new: str
    route: Route = Route.ONCE


BUGS = {
    "old disks may vote": Bug(
        "recorded once",
        "old-majority",
        "storage/log/server/gate.py",
        "while not is_trusted(disk.folder, os.getpid()):",
        "while False:",
    ),
    "ingest drops what waits": Bug(
        "recorded once",
        "crash-two-replicas",
        "live/ingest/recording/recorder.py",
        "batches = {number: parcel.batch for number, parcel in parcels.items()}",
        "return {n: p.batch if p.is_fresh(self.through) else None for n, p in parcels.items()}",
    ),
    "export keeps both connections' rows": Bug(
        "recorded once",
        "crash-gateway",
        "history/archive/twins.py",
        "    kept[chosen] = True\n",
        "    kept[:] = True\n",
        Route.TWICE,
    ),
    "verdicts name the wrong copies": Bug(
        "shown only if recorded",
        "crash-scorer",
        "core/engine/tables.py",
        "from_arrays(offsets, used)",
        "from_arrays(offsets, used + 1)",
    ),
    "export keeps the later time": Bug(
        "first time kept",
        "freeze-ingest",
        "history/archive/unstamped.py",
        "row.server_time < rows[root.earliest].server_time",
        "row.server_time > rows[root.earliest].server_time",
        Route.TWICE,
    ),
    "segments have two copies": Bug(
        "archived thrice",
        "keep-restarting-archivers",
        "history/archive/placement.py",
        "COPIES: Final = 3",
        "COPIES: Final = 2",
    ),
    "archivers wait after each start": Bug(
        "archive keeps up (speed)",
        "keep-restarting-archivers",
        "history/archive/node.py",
        "self._node, self._backlog, 0.0",
        "self._node, self._backlog, self._node.now()",
    ),
    "scorers skip a backlog": Bug(
        "no silence",
        "crash-every-scorer",
        "live/scoring/pacer.py",
        "TickInput(now, consumed, slices,",
        "TickInput(now, consumed, slices if clock - now < 5 else [],",
    ),
    "revisions are not numbered": Bug(
        "one verdict a message",
        "freeze-ingest",
        "core/engine/tables.py",
        'rows["revision"].astype(np.int64)',
        'rows["revision"].astype(np.int64) * 0',
    ),
    "neighbours swap their seqs": Bug(
        "never against both orders",
        "crash-gateway",
        "core/engine/tables.py",
        'rows["seq"].astype(np.int64)',
        '(rows["seq"].astype(np.int64) + 1 ^ 1) - 1',
    ),
    "after_seq is one too many": Bug(
        "late verdicts are placed",
        "freeze-ingest",
        "core/engine/sequencing/history/hindsight.py",
        "return int(earlier) if",
        "return int(earlier + 1) if",
    ),
    "one message in 100 counts as overtaken": Bug(
        "most get a seq (speed)",
        "stalled-clients",
        "core/engine/sequencing/triage.py",
        "    if message.overtaken or precedence",
        "    if message.body % 101 == 0 or message.overtaken or precedence",
    ),
    "one pair of seqs in 50 is swapped": Bug(
        "in message order (inferred)",
        "crash-gateway",
        "core/engine/tables.py",
        'rows["seq"].astype(np.int64)',
        'rows["seq"].astype(np.int64) ^ (rows["seq"] % 100 // 2 == 25)',
    ),
    "gateways reverse a burst": Bug(
        "in sequence",
        "crash-scorer",
        "live/gateway/framing.py",
        "items.picks[pick]",
        "items.picks[np.int64(first + stop) - 1 - pick]",
    ),
    "gateways disagree": Bug(
        "one id, one content",
        "crash-gateway",
        "live/gateway/sheets.py",
        "for part in excerpt.parts:\n",
        "for part in excerpt.parts:\n"
        '                part.outcome.verdicts["time"] += __import__("os").getpid() / 1e3\n',
    ),
    "resuming repeats a tick": Bug(
        "numbered revisions",
        "crash-gateway",
        "live/gateway/events.py",
        "[int(number) for number, *_ in shards]",
        "[max(int(number) - 1, 0) for number, *_ in shards]",
    ),
    "resuming skips a tick": Bug(
        "nothing skipped",
        "crash-gateway",
        "live/gateway/events.py",
        "[int(number) for number, *_ in shards]",
        "[int(number) + 1 for number, *_ in shards]",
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
    "resuming forgets lost aircraft": Bug(
        "lost is told",
        "crash-gateway",
        "live/gateway/framing.py",
        "range(first + skip, stop)",
        "range(first + skip, stop * (kind != 2 or since > 0))",
    ),
    "lost is not told of a backlog": Bug(
        "lost follows a backlog",
        "crash-two-replicas",
        "core/engine/visit.py",
        "    aircraft.lost = False\n",
        "    aircraft.lost = issued > aircraft.last_heard + 10\n",
    ),
    "aircraft are given up early": Bug(
        "lost is deserved",
        "crash-scorer",
        "core/engine/judging/silence.py",
        "LOST_S: Final = 10.0",
        "LOST_S: Final = 9.0",
    ),
    "gateways fall silent in an outage": Bug(
        "streams stay alive (speed)",
        "crash-every-scorer",
        "live/gateway/verdicts.py",
        "if self._feed.now() >= self._status_due:",
        "if self._feed.now() >= self._status_due and not self._feed.stalled():",
    ),
    "gateways never say delayed": Bug(
        "delay is shown",
        "crash-every-scorer",
        "live/gateway/verdicts.py",
        '"delayed": self._delayed,',
        '"delayed": not sent.through,',
    ),
    "scorers never say partial": Bug(
        "partial is shown",
        "crash-ingest",
        "live/scoring/pacer.py",
        "len(lagging), standings)",
        "0, standings)",
    ),
    "partial counts as delayed": Bug(
        "an ingest node delays nobody (speed)",
        "crash-ingest",
        "live/gateway/verdicts.py",
        '"delayed": self._delayed,',
        '"delayed": self._delayed or sent.partial,',
    ),
    "shards wait for a frozen log": Bug(
        "one failure delays nothing (speed)",
        "freeze-ingest",
        "live/scoring/pacer.py",
        "due = max(overdue, min((log.reached for log in awaited), default=0.0))",
        "due = min((log.reached for log in logs), default=0.0)",
    ),
    "cut-off gateways keep their clients": Bug(
        "cut-off gateways send clients on (speed)",
        "cut-gateway-machine",
        "live/gateway/sending.py",
        "return self._gateway.rivals.send_offs != self._send_offs or cut_off",
        "return False",
    ),
    "cut-off nodes leave their ports open": Bug(
        "cut-off nodes take no new feeders (speed)",
        "cut-ingest-machine",
        "live/ingest/stance.py",
        "refuses = _refuses(stance, signs)",
        "refuses = False",
    ),
    "standbys dawdle": Bug(
        "a lost data centre delays few (speed)",
        "dc1-is-cut-off",
        "storage/log/duty.py",
        "SILENT_BEATS: Final = 5",
        "SILENT_BEATS: Final = 30",
        Route.TWICE,
    ),
    "a lost data centre counts as two failures": Bug(
        "a lost data centre is only partial (speed)",
        "dc1-is-cut-off",
        "live/scoring/scorer.py",
        "lacks.places({**inputs.pacer.domains, **lent})",
        "bytes([0, 0, 255, 255]) * bool(due.lagging)",
        Route.TWICE,
    ),
    "a backlog holds up live verdicts": Bug(
        "a data centre's return disturbs nobody (speed)",
        "dc1-is-cut-off",
        "live/scoring/scorer.py",
        "await headway.send(node.store.bus)",
        "await headway.send(node.store.bus); await asyncio.sleep(2)",
        Route.TWICE,
    ),
    "a cut-off data centre sends feeders away": Bug(
        "cut-off nodes keep their feeders",
        "dc1-is-cut-off",
        "live/ingest/stance.py",
        "return Leavers.RELAYS",
        "return Leavers.ALL",
        Route.TWICE,
    ),
    "old alerts wait behind an ok": Bug(
        "old alerts come at once (speed)",
        "resume-on-a-restarted-gateway",
        "live/gateway/alerts.py",
        "Numbered] = []\n",
        "Numbered] = []\n        if self._seq == 0 and now < "
        "self._served_at + 3:\n            return OK + b'\\n'\n",
    ),
    "gateways stay slow after a start": Bug(
        "on time (speed)",
        "crash-gateway",
        "live/gateway/feed.py",
        "self._end_round(pages)",
        "await asyncio.sleep(6 * (self.now() % 20 < 1)); self._end_round(pages)",
    ),
    "thin coverage is shown as clean": Bug(
        "no false clean",
        "crash-ingest",
        "live/gateway/sheets.py",
        "for part in excerpt.parts:\n",
        "for part in excerpt.parts:\n"
        '                part.outcome.verdicts["verdict"] = 1  # clean\n',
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
        "            return standby.state\n",
        "            standby.state.engine = Engine()\n            return standby.state\n",
    ),
    "incidents close early": Bug(
        "closes when cleared",
        "long-freeze-machine",
        "core/engine/judging/incidents.py",
        "CLEARING_S = 30.0",
        "CLEARING_S = 25.0",
    ),
    "closings are not sent": Bug(
        "closes when cleared",
        "long-freeze-machine",
        "live/delivery/dispatch.py",
        "if change.incident not in self.closed and",
        'if change.state != "closed" and change.incident not in self.closed and',
    ),
    "acks are not kept": Bug(
        "each alert once",
        "crash-gateway",
        "live/gateway/streams.py",
        "await gateway.acks.advance(token.cursor, body.seq)",
        "pass",
    ),
    "dispatchers skip a backlog": Bug(
        "alerts are kept",
        "crash-every-dispatcher",
        "live/delivery/tenure.py",
        "excerpt.parts:\n            self._alerting.take",
        "[p for p in excerpt.parts if self._node.now() - p.outcome.issued < 5]:\n"
        "            self._alerting.take",
    ),
    "webhooks skip alerts": Bug(
        "webhooks get every alert",
        "crash-every-dispatcher",
        "live/delivery/webhooks.py",
        "elif self._passes(sender, message.alert):",
        "elif seq % 5 != 4 and self._passes(sender, message.alert):",
    ),
    "a takeover is not recorded": Bug(
        "replays exactly",
        "crash-scorer",
        "live/scoring/scorer.py",
        "            return standby.state\n",
        "            standby.state.engine = Engine()\n            return standby.state\n",
    ),
    "gateways hide an outage": Bug(
        "no majority, no pretence",
        "crash-two-replicas",
        "live/gateway/verdicts.py",
        '"delayed": self._delayed,',
        '"delayed": False,',
    ),
    "cleans give no basis": Bug(
        "a clean has a basis",
        "crash-scorer",
        "live/gateway/verdict_json.py",
        'b"null" if np.isnan(resolution_km) else basis',
        'b"null"',
    ),
    "closings are unconfirmed": Bug(
        "confidence only rises",
        "long-freeze-machine",
        "core/engine/judging/wording.py",
        '"confirmed" if row["confirmed"] else',
        '"confirmed" if row["confirmed"] and change not in _ENDINGS else',
    ),
    "gateways double track points": Bug(
        "a track point comes once",
        "crash-scorer",
        "live/gateway/track_json.py",
        "np.ascontiguousarray(outcome.tracks)",
        "outcome.tracks[np.arange(len(outcome.tracks)) // 2]",
    ),
    "tracks lie north": Bug(
        "tracks are where the aircraft are",
        "crash-scorer",
        "live/gateway/track_json.py",
        "point.lat, 5)",
        "point.lat + 0.02, 5)",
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
        "live/gateway/line.py",
        "if self._protocol.writing_paused:",
        "if False:",
    ),
}


def plant(bug, folder):
    """Returns the folder to put on PYTHONPATH."""
    source = shutil.copytree(Path(skywatch.__file__).parent, folder / "src" / "skywatch")
    text = (source / bug.file).read_text()
    assert text.count(bug.old) == 1, f"{bug.file} has changed: find a new place for this bug"
    (source / bug.file).write_text(text.replace(bug.old, bug.new))
    return source.parent
