"""The operators of an incident: all who have been sent a verdict or an alert that names it."""

from collections.abc import Iterable

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, incident_id
from skywatch.formats.routes import Recipients, Routes
from skywatch.formats.tick import SavedTick


def audiences_of(outcome: Outcome, routes: Routes) -> dict[str, set[str]]:
    """The operators that this outcome ties to each incident."""
    verdicts = outcome.verdicts
    audiences = _sent(verdicts["head"], verdicts["incident"], routes.verdicts)
    for operator in routes.incidents.operators:
        for row in routes.incidents.of(operator).tolist():
            if (change := outcome.incidents[row]).state not in ("closed", "paused"):
                audiences.setdefault(change.incident, set()).add(operator)
    return audiences


class Audiences:
    """Of one shard's open incidents. They get its track points wherever the aircraft has gone."""

    def __init__(self) -> None:
        self._open = dict[str, set[str]]()  # sets are replaced, as `widen` runs on another thread
        self._whole = set[str]()  # those whose operators are all known without reading a log

    def recall(self, outcome: Outcome, routes: Routes) -> None:
        """Take in a tick that an earlier writer routed."""
        self._take(outcome, routes)
        points = outcome.tracks
        self.include(_sent(points["aircraft"], points["incident"], routes.tracks))

    def take_up(self, ticks: Iterable[SavedTick]) -> None:
        """Recall the last writer's ticks, up to its very last."""
        for tick in ticks:
            self.recall(tick.outcome, tick.routes)
            self._whole |= _tracked(tick.outcome)

    def knows_all_for(self, outcome: Outcome) -> bool:
        """Whether those ticks showed who is owed each of this outcome's points."""
        return _tracked(outcome) <= self._whole

    def include(self, audiences: dict[str, set[str]]) -> None:
        for incident, operators in audiences.items():
            self._open[incident] = operators.union(self._open.get(incident, ()))

    def widen(self, outcome: Outcome, routes: Routes) -> Recipients:
        """Take in a new tick. Returns who is sent its points, which `routes` has by place alone."""
        self._take(outcome, routes)
        points = outcome.tracks
        if not points["incident"].any():
            return routes.tracks
        own = {name: set(routes.tracks.rows[span].tolist()) for name, span in routes.tracks.spans()}
        for row, (aircraft, began) in enumerate(points[["aircraft", "incident"]].tolist()):
            for operator in self._open.get(incident_id(aircraft, began), ()):
                own.setdefault(operator, set()).add(row)
        return Recipients.each({name: sorted(rows) for name, rows in sorted(own.items())})

    def _take(self, outcome: Outcome, routes: Routes) -> None:
        self.include(audiences_of(outcome, routes))
        for change in outcome.incidents:
            if change.state == "closed" or change.ending:
                self._open.pop(change.incident, None)


def _tracked(outcome: Outcome) -> set[str]:
    points = outcome.tracks[["aircraft", "incident"]].tolist()
    return {incident_id(aircraft, began) for aircraft, began in points if began}


def _sent(heads: Array, incidents: Array, recipients: Recipients) -> dict[str, set[str]]:
    """Who is sent the rows that name each incident."""
    audiences: dict[str, set[str]] = {}
    if (named := incidents != 0).any():
        aircraft, began = (heads & 0xFFFFFF).tolist(), incidents.tolist()
        for operator, row in recipients.pairs(named):
            audiences.setdefault(incident_id(aircraft[row], began[row]), set()).add(operator)
    return audiences
