"""Verdicts as JSON. Encode many ticks at once, since a call has a high fixed cost."""

import io
from collections.abc import Sequence

from arro3.io import write_ndjson

from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tables import verdict_table


def verdict_objects(outcomes: Sequence[Outcome]) -> list[bytes]:
    """A JSON object for each row, in order."""
    if not any(len(outcome.verdicts) for outcome in outcomes):
        return []
    lines = io.BytesIO()
    write_ndjson(verdict_table(*outcomes), lines, explicit_nulls=True)
    lines.seek(0)
    return [*map(bytes.rstrip, lines)]
