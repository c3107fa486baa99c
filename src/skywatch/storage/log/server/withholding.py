"""Keeps a running server out of some Raft groups, until `admission` lets it into them.

Its routes carry none of those groups' subjects, so their replicas neither vote nor follow.
"""

import asyncio
from collections.abc import AsyncIterator, Set
from pathlib import Path
from typing import Any, Final

import psutil
import structlog

from skywatch.storage.log.access import Access
from skywatch.storage.log.jetstream.system import WITHHELD
from skywatch.storage.log.server.admission import Admission
from skywatch.storage.log.server.gate import is_trusted
from skywatch.storage.log.server.reloading import reconfigure
from skywatch.storage.log.server.reports import all_lanes, survey

_RAFT: Final = "$NRG.*."
_LOOK_S: Final = 0.25

_log = structlog.get_logger()


def withhold(config: dict[str, Any], groups: Set[str]) -> dict[str, Any]:
    """Changes the server's configuration, so that it is kept out of these groups and no others."""
    config["server_metadata"][WITHHELD] = " ".join(sorted(groups))
    for rule in config["cluster"]["permissions"].values():
        others = [subject for subject in rule["deny"] if not subject.startswith(_RAFT)]
        rule["deny"] = others + [_RAFT + group for group in sorted(groups)]
    # A reload tells only one peer of the subjects that the server now takes. Routes that are made
    # afresh tell all, and a change of this mode has them made so. Neither mode compresses here.
    was_off = config["cluster"].get("compression", "accept" if groups else "off") == "off"
    config["cluster"]["compression"] = "accept" if was_off else "off"
    return config


async def rejoin(
    access: Access, machine: str, data_dir: Path, server: psutil.Process
) -> AsyncIterator[str | None]:
    """Yields what the server waits for, and ends once it has said that it is in every group."""
    admission = Admission(machine)
    while server.is_running():
        reports = await survey(access)
        if (mine := reports[machine]) and mine.running:
            if not mine.withheld:
                return
            ruling = admission.rule(reports, await all_lanes(access, reports))
            kept = frozenset() if is_trusted(data_dir, server.pid) else ruling.keeps(mine.withheld)
            if kept != mine.withheld:
                _withhold_only(server, kept)
            yield ruling.obstacle
        await asyncio.sleep(_LOOK_S)


def _withhold_only(server: psutil.Process, groups: Set[str]) -> None:
    _log.info("storage joins its other groups")
    reconfigure(server, lambda config: withhold(config, groups))
