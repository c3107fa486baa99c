"""All that intake remembers about one feed: one receiver's frames on one connection."""

import numpy as np

from skywatch.core.intake.batches import BATCH
from skywatch.core.intake.cadence import CADENCE
from skywatch.core.intake.drift import DRIFT
from skywatch.core.intake.floods import VIEW
from skywatch.core.intake.lag import TRACK
from skywatch.core.intake.merging import MERGING
from skywatch.core.intake.quarantine import QUARANTINE
from skywatch.core.intake.rate import RATE
from skywatch.core.intake.spans import PACE
from skywatch.core.intake.stations import LIKENESS

FEED = np.dtype(
    [
        ("pace", PACE),
        ("batch", BATCH),
        ("track", TRACK),
        ("rate", RATE),
        ("drift", DRIFT),
        ("cadence", CADENCE),
        ("merging", MERGING),
        ("seen", VIEW),
        ("quarantine", QUARANTINE),
        ("connected", "f8"),  # 0 in a recording
        ("connections", "u2"),
        ("on_probation", "?"),  # its receiver is
        ("last_body", "i8"),  # of its last position
        ("doubling", "f4"),  # see repeats.py
        ("positions", "u4"),
        ("spacing", "f4"),  # few aircraft's next of one parity comes within this many positions
        ("live", "f8"),  # the time of its last frame that was not a backlog
        ("likeness", LIKENESS),
    ],
    align=True,
)
