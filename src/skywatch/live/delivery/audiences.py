"""The operators of an incident: all who have been sent a verdict or an alert that names it."""

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, incident_id
from skywatch.formats.routes import Recipients, Routes


def audiences_of(outcome: Outcome, routes: Routes) -> dict[str, set[str]]:
    """The operators that this outcome ties to each incident."""
    verdicts = outcome.verdicts
    audiences = _sent(verdicts["head"], verdicts["incident"], routes.verdicts)
    for operator in routes.incidents.operators:
        for row in routes.incidents.of(operator).tolist():
            if (change := outcome.incidents[row]).state != "closed":
                audiences.setdefault(change.incident, set()).add(operator)
    return audiences


class Audiences:
    """Of one shard's open incidents. They get its track points wherever the aircraft has gone."""

    def __init__(self) -> None:
        self._open = dict[str, set[str]]()  # sets are replaced, as `widen` runs on another thread

    def recall(self, outcome: Outcome, routes: Routes) -> None:
        """Take in a tick that an earlier writer routed."""
        self._take(outcome, routes)
        points = outcome.tracks
        self.include(_sent(points["aircraft"], points["incident"], routes.tracks))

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
            if change.state == "closed":
                self._open.pop(change.incident, None)


def _sent(heads: Array, incidents: Array, recipients: Recipients) -> dict[str, set[str]]:
    """Who is sent the rows that name each incident."""
    audiences: dict[str, set[str]] = {}
    if (named := incidents != 0).any():
        aircraft, began = (heads & 0xFFFFFF).tolist(), incidents.tolist()
        for operator, row in recipients.pairs(named):
            audiences.setdefault(incident_id(aircraft[row], began[row]), set()).add(operator)
    return audiences
