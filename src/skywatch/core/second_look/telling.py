"""Compares a look's episode with the verdicts that its aircraft was given at the time."""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.core.engine.judging.incidents import CLEARING_S, UNHEARD_S
from skywatch.core.engine.outcome import IncidentChange
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.second_look.case import Ending, Episode, clean_seconds

_CONVICTED = (pc.field("verdict") == "suspect") & pc.field("incident").is_valid()
_SPARSE = pc.bit_wise_and(pc.field("seq"), 15) == 0


def bearing_on(issued: pa.Table, until: float) -> pa.Table:
    """Of the verdicts from long after a look, a few show well enough how its episodes ended."""
    is_near = (pc.field("time") < until + 2 * UNHEARD_S) | (pc.field("time_basis") == "arrived")
    return issued.drop_columns("receptions").filter(is_near | _SPARSE)


def is_news(episode: Episode, issued: pa.Table) -> bool:
    """Two feeders could make a backlog up, for a time when they know that nobody else heard."""
    witnessed = episode.most_copies >= CROWD and len(issued) > 0
    told = was_told(episode.last_alert, episode.until, issued) or _was_told_late(episode, issued)
    return witnessed and not told and not _is_misdated(episode, issued)


def _was_told_late(episode: Episode, issued: pa.Table) -> bool:
    """Whether its messages were convicted as they arrived, so that their incident has that time."""
    own = pc.field("frame").isin(pa.array(episode.frames)) & (pc.field("time") > episode.until)
    return len(issued.filter(_CONVICTED & own & (pc.field("time_basis") == "arrived"))) > 0


def _is_misdated(episode: Episode, issued: pa.Table) -> bool:
    """Whether its very bytes were clean at a later time. No spoofer can foresee those."""
    same = (pc.field("frame") == episode.frame) & (pc.field("time") > episode.until)
    return len(issued.filter(same & (pc.field("verdict") == "clean"))) > 0


def was_told(alert: IncidentChange, until: float, issued: pa.Table) -> bool:
    """Whether an incident was given this spoof at the time.

    Other verdicts may name an incident that a look has opened for quite another time.
    """
    times = issued.filter(_CONVICTED)["time"].to_numpy()
    return bool(((times >= (alert.spoofed_from or alert.time)) & (times <= until)).any())


def confirmed(issued: pa.Table, until: float) -> Array:
    """For a case: the time and resolution of each clean verdict with a `seq`, in order."""
    is_clean = (pc.field("verdict") == "clean") & pc.field("seq").is_valid()
    clean = issued.filter(is_clean & (pc.field("time") < until)).sort_by("time")
    return np.column_stack([clean["time"].to_numpy(), clean["resolution_km"].to_numpy()])


def ending_of(episode: Episode, issued: pa.Table) -> tuple[Ending | None, float]:
    """How its incident would have closed by now, going by the look's verdicts and the issued.

    If it would not have, this also gives the clean time that it would have counted.
    """
    if edition.in_force < 4:  # whose scorers would take that closing for the open incident's
        return None, 0.0
    later = issued.filter(pc.field("seq").is_valid() & (pc.field("time") > episode.until))
    times, is_suspect = later["time"].to_numpy(), pc.equal(later["verdict"], "suspect").to_numpy()
    resumed = times[is_suspect].min(initial=episode.next_since)
    is_fine = later["resolution_km"].to_numpy() <= (episode.last_alert.offset_km or 0.0)
    clean = np.union1d(episode.clean_times, times[is_fine])
    if (clean_s := clean_seconds(clean[clean < resumed])) >= CLEARING_S:
        return "cleared", 0.0
    heard = np.union1d([episode.until, *episode.clean_times], times[times <= resumed])
    if (np.diff(heard) > UNHEARD_S).any():
        return "unheard", 0.0
    return None, clean_s if resumed == math.inf else 0.0


def cause_of(episode: Episode, issued: pa.Table) -> tuple[str, float]:
    """Returns the id and time of the last verdict on its alert's message, or else on the nearest.

    Of its false messages, one whose time is in the spoof goes first, since an arrival can be
    minutes after it.
    """
    alert, times = episode.last_alert, issued["time"].to_numpy()
    since = alert.spoofed_from or alert.time
    outside = (times < since - SAME_S) | (times > episode.until + SAME_S)
    honest = ~pc.is_in(issued["frame"], pa.array(episode.frames)).to_numpy()
    honest |= pc.equal(issued["verdict"], "clean").to_numpy()
    differs = pc.not_equal(issued["frame"], episode.frame).to_numpy()
    ranks = -issued["revision"].to_numpy(), abs(times - alert.time), differs, outside, honest
    row = int(np.lexsort(ranks)[0])
    return issued["id"][row].as_py(), issued["time"][row].as_py()
