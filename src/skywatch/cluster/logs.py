"""The logs that a layout needs, and which nodes write each."""

from typing import Final, NamedTuple

from skywatch.cluster.config import Layout, NodeSpec, Role

REGISTRY: Final = "registry"
CALIBRATION: Final = "calibration"
CELLS: Final = "cells"
ALERTS: Final = "alerts"
ACKS: Final = "acks"  # a ledger, as are the next two
MARKS: Final = "marks"
WEBHOOKS: Final = "webhooks"
ARCHIVE: Final = "archive"  # a ledger: the catalogue of segments


class LogSpec(NamedTuple):
    name: str
    writers: list[NodeSpec]  # the preferred one first; empty if commands write it


def reception_log(ingest: int) -> str:
    return f"receptions-{ingest}"


def shard_log(generation: int, shard: int) -> str:
    return f"shard-{generation}-{shard}"


def checkpoint_log(generation: int, shard: int) -> str:
    return f"checkpoints-{generation}-{shard}"


def logs_of(layout: Layout) -> list[LogSpec]:
    ingests = layout.with_role(Role.INGEST)
    return [
        LogSpec(REGISTRY, []),
        LogSpec(CALIBRATION, layout.group(Role.CALIBRATOR)),
        LogSpec(CELLS, layout.group(Role.LEARNER)),
        LogSpec(ALERTS, layout.group(Role.DISPATCHER)),
        *(LogSpec(reception_log(node.index), [node]) for node in ingests),
        *(
            LogSpec(name(layout.generation, shard), layout.group(Role.SCORER, shard))
            for shard in range(layout.shards)
            for name in (shard_log, checkpoint_log)
        ),
    ]
