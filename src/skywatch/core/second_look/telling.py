"""Compares a look's episode with the verdicts that its aircraft was given at the time."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.outcome import IncidentChange
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.second_look.case import Episode


def is_news(episode: Episode, issued: pa.Table) -> bool:
    """Two feeders could make a backlog up, for a time when they know that nobody else heard."""
    witnessed = episode.most_copies >= CROWD and len(issued) > 0
    told = was_told(episode.last_alert, episode.until, issued)
    return witnessed and not told and not _is_misdated(episode, issued)


def _is_misdated(episode: Episode, issued: pa.Table) -> bool:
    """Whether its very bytes were clean at a later time. No spoofer can foresee those."""
    same = (pc.field("frame") == episode.frame) & (pc.field("time") > episode.until)
    return len(issued.filter(same & (pc.field("verdict") == "clean"))) > 0


def was_told(alert: IncidentChange, until: float, issued: pa.Table) -> bool:
    """Whether an incident covers this spoof. The engine remembers only the aircraft's last."""
    times = issued["time"].to_numpy()
    during = (times >= (alert.spoofed_from or alert.time)) & (times < until + CLEARING_S)
    return bool(len(issued["incident"].filter(during).drop_null()))


def cause_of(episode: Episode, issued: pa.Table) -> tuple[str, float]:
    """Returns the id and time of the last verdict on its alert's message, or else on the nearest.

    One whose time is in the spoof goes first, since an arrival can be minutes after it.
    """
    alert, times = episode.last_alert, issued["time"].to_numpy()
    outside = (times < (alert.spoofed_from or alert.time) - SAME_S) | (
        times > episode.until + SAME_S
    )
    outside |= pc.equal(issued["verdict"], "clean").to_numpy()
    differs = pc.not_equal(issued["frame"], episode.frame).to_numpy()
    row = np.lexsort((-issued["revision"].to_numpy(), abs(times - alert.time), differs, outside))[0]
    return issued["id"][int(row)].as_py(), issued["time"][int(row)].as_py()
