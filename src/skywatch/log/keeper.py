"""Looks after one machine's replicas."""

from pathlib import Path

import structlog

from skywatch.log.jetstream import DAMAGE_SUBJECT
from skywatch.log.store import Store

_log = structlog.get_logger()


async def keep(store: Store, machine: str, data_dir: Path) -> None:
    async with store.bus.subscribe(f"{DAMAGE_SUBJECT}.{machine}") as reports:
        async for report in reports:
            _log.error("a replica is damaged", lane=report.data.decode(), folder=str(data_dir))
