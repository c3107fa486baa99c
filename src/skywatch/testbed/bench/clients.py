"""Real operator clients, which note when each verdict and alert arrives."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np
import pyarrow as pa

from skywatch.client import Client
from skywatch.cluster import edits
from skywatch.cluster.access import connect
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change, Registry
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.plan import LATE, LINGER_S, Part, Plan, frame_keys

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
        **dict.fromkeys(("operator", "aircraft", "seq", "revision"), pa.int64()),
        **dict.fromkeys(("arrived", "issued"), pa.float64()),
        "verdict": pa.string(),
    }
)
_ALERTS = pa.schema(
    {
        **dict.fromkeys(("operator", "seq"), pa.int64()),
        **dict.fromkeys(("incident", "state", "aircraft", "verdict_id"), pa.string()),
        "arrived": pa.float64(),
    }
)
_STATUSES = pa.schema(
    {
        **dict.fromkeys(("arrived", "lag_s"), pa.float64()),
        **dict.fromkeys(("delayed", "partial"), pa.bool_()),
    }
)


class _Notes:
    def __init__(self, plan: Plan) -> None:
        self._one_in, self._start = plan.one_in, plan.start
        self._verdicts: list[tuple[int, float, _Verdict]] = []
        self.alerts: list[dict[str, object]] = []
        self.statuses: list[dict[str, object]] = []

    async def hear_verdicts(self, client: Client, operator: int) -> None:
        async for event in client.verdicts():
            now = time.time()
            if event.kind in ("verdicts", "late"):
                self._verdicts += [
                    (operator, now, verdict)
                    for verdict in _DECODE(event.raw)
                    if verdict.incident or int(verdict.aircraft, 16) % self._one_in == 0
                ]
            elif event.kind == "status" and operator % 8 == 0:
                self.statuses.append(event.data | {"arrived": now})

    async def hear_alerts(self, client: Client, operator: int) -> None:
        async for alert in client.alerts():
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
            write(pa.table([keys, *zip(*rows, strict=True)], schema=_VERDICTS))


async def run_clients(plan: Plan, config: Config, part: Part) -> None:
    notes = _Notes(plan)
    urls, ca = config.api_urls, config.tls.ca if config.tls else None
    tokens = await _tokens(config, part)
    with table_writer(plan.path("verdicts", part[0]), _VERDICTS) as write:
        with contextlib.suppress(TimeoutError):
            async with (
                asyncio.timeout(plan.end + LINGER_S - time.time()),
                asyncio.TaskGroup() as tasks,
            ):
                for operator, token in tokens.items():
                    turn = operator % len(urls)
                    client = Client(urls[turn:] + urls[:turn], token, ca=ca)
                    tasks.create_task(notes.hear_verdicts(client, operator))
                    tasks.create_task(notes.hear_alerts(client, operator))
                while True:
                    await asyncio.sleep(_FLUSH_S)
                    notes.flush(write)
        notes.flush(write)
    for name, rows, schema in (
        ("alerts", notes.alerts, _ALERTS),
        ("statuses", notes.statuses, _STATUSES),
    ):
        with table_writer(plan.path(name, part[0]), schema) as write:
            write(pa.Table.from_pylist(rows, schema))


async def _tokens(config: Config, part: Part) -> dict[int, str]:
    """New tokens for this part's operators, by their place in the registry."""
    async with connect(config) as (_, registry):
        names = list(registry.operators)
        tokens = {place: edits.new_token() for place in range(part[0], len(names), part[1])}

        def proposal(registry: Registry) -> Change:
            changes = (edits.add_token(registry, names[n], tokens[n], time.time()) for n in tokens)
            return Change(tokens=[token for change in changes for token in change.tokens])

        await registry.edit(proposal)
    return tokens
