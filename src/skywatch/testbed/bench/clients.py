"""Real operator clients, which note when each verdict and alert arrives."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from skywatch.base.errors import SkywatchError
from skywatch.client import Client
from skywatch.client.events import Event
from skywatch.cluster import edits
from skywatch.cluster.access import connect
from skywatch.cluster.config import Config, Role
from skywatch.cluster.registry import Change, Registry
from skywatch.cluster.supervision.control import read_status
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.faults import Harm
from skywatch.testbed.bench.plan import LATE, LINGER_S, LONGEST_BACKLOG_S, Part, Plan, frame_keys
from skywatch.testbed.bench.spreads import DEADLINE_S
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.world import WORLDWIDE

_FLUSH_S: Final = 1.0


class _Verdict(msgspec.Struct, gc=False):
    aircraft: str
    seq: int | None
    revision: int
    verdict: str
    frame: str
    issued: float
    incident: str | None


_DECODE: Final = msgspec.json.Decoder(list[_Verdict]).decode
_VERDICTS = pa.schema(
    {
        "key": pa.uint64(),
        "operator": pa.int16(),
        **dict.fromkeys(("aircraft", "seq", "revision"), pa.int32()),
        **dict.fromkeys(("arrived", "issued"), pa.float64()),
        "verdict": pa.string(),
        "is_noted": pa.bool_(),  # timed, or part of an incident
    }
)
_ALERTS = pa.schema(
    {
        **dict.fromkeys(("operator", "seq"), pa.int64()),
        **dict.fromkeys(("incident", "state", "aircraft", "verdict_id", "confidence"), pa.string()),
        "arrived": pa.float64(),
    }
)
_STATUSES = pa.schema(
    {
        **dict.fromkeys(("arrived", "lag_s"), pa.float64()),
        **dict.fromkeys(("delayed", "partial"), pa.bool_()),
    }
)
_RESUMES = pa.schema(
    {
        "operator": pa.int64(),
        **dict.fromkeys(("is_alerts", "is_timed"), pa.bool_()),
        "part": pa.string(),
        "current": pa.float64(),
    }
)


class _Notes:
    def __init__(self, plan: Plan) -> None:
        self._one_in, self._start = plan.one_in, plan.start
        self._verdicts: list[tuple[int, float, _Verdict]] = []
        self.alerts: list[dict[str, object]] = []
        self.statuses: dict[tuple[int, int], dict[str, object]] = {}
        """One for each operator and half second, since `delayed` ones come three times as often."""
        self.last_busy = 0.0  # when verdicts last came, or some were known to be still to come

    def done_at(self, end: float) -> float:
        """When to stop listening to a load with this end. A verdict in a backlog is not lost."""
        least = end + LINGER_S
        return min(max(least, self.last_busy + DEADLINE_S), least + LONGEST_BACKLOG_S)

    def hear_verdicts(self, operator: int, event: Event) -> None:
        now = time.time()
        if event.kind in ("verdicts", "late") or (event.kind == "status" and event.data["delayed"]):
            self.last_busy = now
        if event.kind in ("verdicts", "late"):
            self._verdicts += [(operator, now, verdict) for verdict in _DECODE(event.raw)]
        elif event.kind == "status" and operator % 8 == 0:
            self.statuses[operator, int(2 * now)] = event.data | {"arrived": now}

    def hear_alert(self, operator: int, alert: dict[str, Any]) -> None:
        if alert["issued"] >= self._start:  # the cluster may hold an earlier run's
            self.alerts.append(alert | {"operator": operator, "arrived": time.time()})

    def flush(self, write: Callable[[pa.Table], None]) -> None:
        held, self._verdicts = self._verdicts, []
        frames = bytes.fromhex("".join(verdict.frame for _, _, verdict in held))
        keys = frame_keys(np.frombuffer(frames, np.uint8).reshape(-1, 14))
        rows = [
            (operator, int(v.aircraft, 16), v.seq or LATE, v.revision, arrived, v.issued, v.verdict)
            for operator, arrived, v in held
        ]
        if rows:
            columns = [*zip(*rows, strict=True)]
            noted = np.array([bool(v.incident) or v.verdict == "suspect" for _, _, v in held])
            noted |= np.array(columns[1]) % self._one_in == 0
            write(pa.table([keys, *columns, noted], schema=_VERDICTS))


class Stream(NamedTuple):
    operator: int  # by its place in the registry; -1 for the worldwide one
    is_alerts: bool
    gateway: int  # the one that it tries first
    is_timed: bool = False


def timed_streams(scenario: Scenario, part: Part) -> list[Stream]:
    """Each operator's first two, whose every answer is checked."""
    operators = range(part[0], scenario.operators, part[1])
    return [Stream(n, alerts, n, is_timed=True) for n in operators for alerts in (False, True)]


def untimed_streams(scenario: Scenario, part: Part) -> list[Stream]:
    """The rest, which are read and not decoded."""
    operators, worldwide = scenario.operators, scenario.worldwide
    repeats = (divmod(n, operators) for n in range(2 * operators, scenario.streams - worldwide))
    streams = [Stream(-1, False, n) for n in range(worldwide)]
    streams += [Stream(n, repeat % 2 == 1, n + repeat // 2) for repeat, n in repeats]
    return streams[part[0] :: part[1]]


class _Listener:
    """Follows one stream, from where it left off if it is run again."""

    def __init__(self, stream: Stream, connect: Callable[..., Client], notes: _Notes) -> None:
        self._stream, self._connect, self._notes = stream, connect, notes
        self._event_id: str | None = None
        self._seq: int | None = None
        self._changes: list[tuple[float, bool]] = []  # when it became live, or ceased to be

    def current_after(self, then: float) -> float:
        """The first moment from then on at which it was live."""
        ends = [at for at, _ in self._changes[1:]] + [math.inf]
        spells = zip(self._changes, ends, strict=False)
        live = (max(began, then) for (began, is_live), end in spells if is_live and end > then)
        return next(live, math.inf)

    def note_trouble(self, trouble: str | None) -> None:
        self._changes.append((time.time(), trouble is None))

    async def listen(self) -> None:
        stream, client = self._stream, self._connect(on_trouble=self.note_trouble)
        if stream.is_alerts:
            async with contextlib.aclosing(client.alerts(after=self._seq)) as alerts:
                async for alert in alerts:
                    self._seq = alert["seq"]
                    if stream.is_timed:
                        self._notes.hear_alert(stream.operator, alert)
        else:
            async with contextlib.aclosing(client.verdicts(self._event_id)) as events:
                async for event in events:
                    self._event_id = event.id
                    if stream.is_timed:
                        self._notes.hear_verdicts(stream.operator, event)


async def run_clients(
    plan: Plan, config: Config, name: str, streams: list[Stream], urls: list[str]
) -> None:
    notes, ca = _Notes(plan), config.tls.ca if config.tls else None
    tokens = await _tokens(config, {stream.operator for stream in streams})
    listeners = []
    for stream in streams:
        first = stream.gateway % len(urls)
        dial = partial(Client, urls[first:] + urls[:first], tokens[stream.operator], ca=ca)
        listeners.append(_Listener(stream, dial, notes))
    with table_writer(plan.path("verdicts", name), _VERDICTS) as write:

        async def listen_until(end: Callable[[], float]) -> None:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(listener.listen()) for listener in listeners]
                while (left_s := end() - time.time()) > 0:
                    await asyncio.sleep(min(left_s, _FLUSH_S))
                    notes.flush(write)
                for task in tasks:
                    task.cancel()

        if plan.fault and plan.fault.harm is Harm.RECONNECT:
            await listen_until(lambda: plan.harmed[0])
            for listener in listeners:
                listener.note_trouble("away")
            await asyncio.sleep(plan.harmed[1] - time.time())
        asking = asyncio.create_task(_note_backlogs(plan, config, notes, streams))
        await listen_until(lambda: notes.done_at(plan.end))
        asking.cancel()
        notes.flush(write)
    plan.write("alerts", name, pa.Table.from_pylist(notes.alerts, _ALERTS))
    plan.write("statuses", name, pa.Table.from_pylist([*notes.statuses.values()], _STATUSES))
    if plan.fault:
        resumes = [
            stream._asdict() | {"current": listener.current_after(plan.harmed[1]), "part": name}
            for stream, listener in zip(streams, listeners, strict=True)
        ]
        plan.write("resumes", name, pa.Table.from_pylist(resumes, _RESUMES))


async def _note_backlogs(plan: Plan, config: Config, notes: _Notes, streams: list[Stream]) -> None:
    """A backlog of second copies brings no verdicts, so only `status` shows it."""
    while any(stream.is_timed for stream in streams):
        await asyncio.sleep(DEADLINE_S / 2)
        if time.time() > plan.end:
            with contextlib.suppress(SkywatchError):
                nodes = (await asyncio.to_thread(read_status, config)).nodes
                if any(n.role == Role.INGEST and n.is_running and n.problems for n in nodes):
                    notes.last_busy = time.time() + DEADLINE_S  # an answer may take as long


async def _tokens(config: Config, operators: set[int]) -> dict[int, str]:
    """A new one for each."""
    async with connect(config) as (_, registry):
        names = [*(name for name in registry.operators if name != WORLDWIDE), WORLDWIDE]
        tokens = {place: edits.new_token() for place in operators}

        def proposal(registry: Registry) -> Change:
            changes = (edits.add_token(registry, names[n], tokens[n], time.time()) for n in tokens)
            return Change(tokens=[token for change in changes for token in change.tokens])

        await registry.edit(proposal)
    return tokens
