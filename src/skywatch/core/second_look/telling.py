"""Compares a look's episode with the verdicts that its aircraft was given at the time."""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.core.engine.episodes import span_of
from skywatch.core.engine.judging.incidents import CLEARING_S, UNHEARD_S
from skywatch.core.engine.outcome import Found
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.second_look.case import Ending, Episode, clean_seconds
from skywatch.core.second_look.planning import LEAD_S, TAIL_S, Look

_CONVICTED = (pc.field("verdict") == "suspect") & pc.field("incident").is_valid()
_SPARSE = pc.bit_wise_and(pc.field("seq"), 15) == 0


def bearing_on(issued: pa.Table, until: float) -> pa.Table:
    """Of the verdicts from long after a look, a few show well enough how its episodes ended."""
    is_near = (pc.field("time") < until + 2 * UNHEARD_S) | (pc.field("time_basis") == "arrived")
    return issued.drop_columns("receptions").filter(is_near | _SPARSE)


def is_news(episode: Episode, issued: pa.Table, look: Look) -> bool:
    """What was over in the look's lead can only tell more of an incident.

    Two feeders could make a backlog up, for a time when they know that nobody else heard.
    """
    if told := _told_as(episode, issued):
        is_wanted = len(told) == 1 and edition.in_force >= 4
    else:
        is_wanted = episode.until >= look.since + LEAD_S and len(issued) > 0
    return is_wanted and episode.most_copies >= CROWD and not _is_misdated(episode, issued)


def finding(episode: Episode, issued: pa.Table, look: Look) -> Found:
    """With what the issued verdicts add."""
    found = episode.alert(*cause_of(episode, issued))
    if edition.in_force < 4:  # whose scorers would take any closing for the open incident's
        return found
    ending, clean_s, reach = _ending_of(episode, issued)
    told_as = next(iter(_told_as(episode, issued)), None)
    found = replace(found, told_as=told_as, is_cut=episode.until >= look.until - TAIL_S)
    return replace(found, ending=ending, clean_s=clean_s, reach=reach)


def _told_as(episode: Episode, issued: pa.Table) -> list[str]:
    """The incidents of its messages, which may have been convicted long after their time."""
    return list(issued.filter(_CONVICTED & _is_of(episode))["incident"].unique().to_pylist())


def _is_of(episode: Episode) -> pc.Expression:
    """Bytes alone would not do, since two spoofs may claim one spot."""
    time, since = pc.field("time"), span_of(episode.last_alert)[0]
    is_then = (time <= episode.until + LIVE_S) | (pc.field("time_basis") == "arrived")
    return pc.field("frame").isin(pa.array(episode.frames)) & (time >= since - LIVE_S) & is_then


def _is_misdated(episode: Episode, issued: pa.Table) -> bool:
    """Whether its very bytes were clean at a later time. No spoofer can foresee those."""
    same = (pc.field("frame") == episode.frame) & (pc.field("time") > episode.until)
    return len(issued.filter(same & (pc.field("verdict") == "clean"))) > 0


def confirmed(issued: pa.Table, until: float) -> Array:
    """For a case: the time and resolution of each clean verdict with a `seq`, in order."""
    is_clean = (pc.field("verdict") == "clean") & pc.field("seq").is_valid()
    clean = issued.filter(is_clean & (pc.field("time") < until)).sort_by("time")
    return np.column_stack([clean["time"].to_numpy(), clean["resolution_km"].to_numpy()])


def _ending_of(episode: Episode, issued: pa.Table) -> tuple[Ending | None, float, float]:
    """How its incident would have closed by now, going by the look's verdicts and the issued.

    This also gives the clean time that it would have counted, and the finding's `reach`.
    """
    is_later = (pc.field("time") > episode.until) & ~_is_of(episode)
    later = issued.filter(pc.field("seq").is_valid() & is_later)
    times, is_suspect = later["time"].to_numpy(), pc.equal(later["verdict"], "suspect").to_numpy()
    resumed = times[is_suspect].min(initial=episode.next_since)
    is_fine = later["resolution_km"].to_numpy() <= (episode.last_alert.offset_km or 0.0)
    clean = np.union1d(episode.clean_times, times[is_fine])
    if (clean_s := clean_seconds(clean[clean < resumed])) >= CLEARING_S:
        return "cleared", CLEARING_S, episode.until
    heard = np.union1d([episode.until, *episode.clean_times], times[times <= resumed])
    if (np.diff(heard) > UNHEARD_S).any():
        return "unheard", 0.0, episode.until
    return (None, clean_s, episode.until) if resumed == math.inf else (None, 0.0, float(resumed))


def cause_of(episode: Episode, issued: pa.Table) -> tuple[str, float]:
    """Returns the id and time of the last verdict on its alert's message, or else on the nearest.

    Of its false messages, one whose time is in the spoof goes first, since an arrival can be
    minutes after it.
    """
    alert, times = episode.last_alert, issued["time"].to_numpy()
    outside = (times < span_of(alert)[0] - SAME_S) | (times > episode.until + SAME_S)
    honest = ~pc.is_in(issued["frame"], pa.array(episode.frames)).to_numpy()
    honest |= pc.equal(issued["verdict"], "clean").to_numpy()
    differs = pc.not_equal(issued["frame"], episode.frame).to_numpy()
    ranks = -issued["revision"].to_numpy(), abs(times - alert.time), differs, outside, honest
    row = int(np.lexsort(ranks)[0])
    return issued["id"][row].as_py(), issued["time"][row].as_py()
