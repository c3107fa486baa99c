"""The pure dispatcher: outcomes in, numbered alerts out.

Its invariants:
- Each operator's `seq` runs 1, 2, 3, ... with no gap.
- An operator's first alert of an incident is `opened`, and it gets that once. One who joins later
  gets the original `opened` and then the latest alert. Nothing follows `closed`.
- The whole state follows from the deliveries, so `apply` can rebuild it from the log.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from skywatch.core.engine.outcome import IncidentChange, Outcome, incident_id
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.routes import Routes
from skywatch.live.delivery.areas import regroup

REMEMBER_CLOSED_S = 600.0
"""A late revision may still name a closed incident, to an operator who has not heard of it."""


class Incident(msgspec.Struct):
    opened: Alert
    latest: Alert
    operators: list[str]


class Dispatcher(msgspec.Struct):
    """A struct, so that it is its own checkpoint."""

    seqs: dict[str, int] = {}  # each operator's last
    open: dict[str, Incident] = {}  # oldest first
    closed: dict[str, Incident] = {}  # in order of closing

    def dispatch(self, outcome: Outcome, routes: Routes | None = None) -> list[Delivery]:
        """Each shard's outcomes must come in order. Without routes, alerts go to nobody."""
        audiences = _audiences(outcome, routes) if routes else {}
        deliveries = [
            self._send(alert, self._audience(alert, audiences)) for alert in self._alerts(outcome)
        ]
        for name, audience in audiences.items():
            incident = self.find(name)
            if incident and (joined := audience.difference(incident.operators)):
                missed = dict.fromkeys([incident.opened, incident.latest])
                deliveries += [self._send(alert, joined, repeat=True) for alert in missed]
        return deliveries

    def apply(self, delivery: Delivery) -> None:
        """Take in a delivery that this dispatcher or an earlier one made."""
        alert, name = delivery.alert, delivery.alert.incident
        self.seqs |= delivery.seqs
        incident = self.find(name)
        if incident is None:
            incident = self.open[name] = Incident(alert, alert, [])
        if alert.state == "opened":
            incident.operators += delivery.seqs
        if delivery.repeat:
            return
        incident.latest = alert
        if alert.state == "closed":
            self._forget(before=alert.issued - REMEMBER_CLOSED_S)
            self.closed[name] = self.open.pop(name)

    def find(self, name: str) -> Incident | None:
        return self.open.get(name) or self.closed.get(name)

    def _alerts(self, outcome: Outcome) -> Iterable[Alert]:
        """The engine's changes, then updates for other incidents whose area event they alter."""
        if not outcome.incidents:
            return
        events = self._events(outcome.incidents)
        for change in outcome.incidents:
            name, known = change.incident, self.open.get(change.incident)
            if name in self.closed or (known is None) != (change.state == "opened"):
                continue
            event = events.pop(name, known.latest.area_event if known else None)
            yield Alert.of(change, event)
        for name, event in events.items():
            if name in self.open:
                latest = self.open[name].latest
                issued = max(outcome.issued, latest.issued)
                yield replace(latest, state="updated", area_event=event, issued=issued)

    def _events(self, changes: list[IncidentChange]) -> dict[str, str]:
        moved = {change.incident: change for change in changes if change.state != "closed"}
        if not moved:
            return {}
        latest = {name: incident.latest for name, incident in self.open.items()}
        for name, change in moved.items():
            event = latest[name].area_event if name in latest else None
            latest[name] = Alert.of(change, event)
        return regroup(latest, moved)

    def _audience(self, alert: Alert, audiences: dict[str, set[str]]) -> Iterable[str]:
        if alert.state == "opened":
            return audiences.get(alert.incident, ())
        return self.open[alert.incident].operators

    def _send(self, alert: Alert, operators: Iterable[str], *, repeat: bool = False) -> Delivery:
        seqs = {operator: self.seqs.get(operator, 0) + 1 for operator in sorted(operators)}
        delivery = Delivery(alert, seqs, repeat)
        self.apply(delivery)
        return delivery

    def _forget(self, before: float) -> None:
        while self.closed and (oldest := next(iter(self.closed.values()))).latest.issued < before:
            del self.closed[oldest.latest.incident]


def _audiences(outcome: Outcome, routes: Routes) -> dict[str, set[str]]:
    """The operators that this outcome ties to each incident."""
    audiences: dict[str, set[str]] = {}
    verdicts = outcome.verdicts
    if (named := verdicts["incident"] != 0).any():
        aircraft, began = (verdicts["head"] & 0xFFFFFF).tolist(), verdicts["incident"].tolist()
        for operator, row in routes.verdicts.pairs(named):
            audiences.setdefault(incident_id(aircraft[row], began[row]), set()).add(operator)
    for operator in routes.incidents.operators:
        for row in routes.incidents.of(operator).tolist():
            if (change := outcome.incidents[row]).state != "closed":
                audiences.setdefault(change.incident, set()).add(operator)
    return audiences
