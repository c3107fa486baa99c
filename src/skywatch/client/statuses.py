"""What a client makes of a stream's signs of life."""

import math
from time import monotonic

import msgspec

from skywatch.client.events import Event

LATE_S = 2.0
"""A status that took this much longer than the quickest no longer shows that all is on time."""
_DRIFT = 0.002  # of the cluster's clock from ours, at most
_STATUS_DRIFT_S = 1e-4  # of two clocks between statuses, at most
_FIRST_PATIENCE, _RECOVERED_STATUSES = 2, 40
_RESTING_SHARE, _LONGEST_REST_S = 0.1, 2.0


class Dating:
    """For one connection. A proxy or a slow line can hold a status long after it was true."""

    def __init__(self) -> None:
        self._ahead_s = -math.inf  # the cluster's clock minus ours, by the quickest status
        self._last = monotonic()

    def dated(self, event: Event) -> Event:
        status, now = event.data, monotonic()
        drifted_s, self._last = _DRIFT * (now - self._last), now
        self._ahead_s = max(self._ahead_s - drifted_s, status["time"] - now)
        if (age_s := now + self._ahead_s - status["time"]) <= LATE_S:
            return event
        late = {"delayed": True, "lag_s": round(max(status["lag_s"], age_s), 3)}
        return event._replace(raw=msgspec.json.encode(status | late))


class ClusterClock:
    """The cluster's time by a verdict stream, since this machine's clock may be wrong."""

    def __init__(self) -> None:
        self._ahead_s = -math.inf  # the cluster's clock minus ours; a delayed status understates it

    def take(self, event: Event, uptime: float) -> None:
        if event.kind == "status":
            self._ahead_s = max(self._ahead_s - _STATUS_DRIFT_S, event.data["time"] - uptime)
        elif event.kind == "disconnected":
            self._ahead_s = -math.inf  # that gateway's clock may have been ahead

    def time(self, uptime: float) -> float:
        """Returns minus infinity until a connection's first status."""
        return uptime + self._ahead_s


class Stalls:
    """When to leave a stalled gateway. If moving did not help, it stays longer each time.

    Otherwise a stall of the whole cluster would set every client circling the gateways, and
    resuming them all would keep the gateways stalled.
    """

    def __init__(self) -> None:
        self._stalled = self._healthy = 0
        self._patience, self._served_at = _FIRST_PATIENCE, monotonic()

    def rest_s(self) -> float:
        """Before all are tried again. It grows with the outage, since a try costs a handshake."""
        return min(_RESTING_SHARE * (monotonic() - self._served_at), _LONGEST_REST_S)

    def should_leave(self, stalled: bool) -> bool:
        """Call this for each status, of which there are two to five a second."""
        self._stalled = self._stalled + 1 if stalled else 0
        self._healthy = 0 if stalled else self._healthy + 1
        self._served_at = self._served_at if stalled else monotonic()
        if self._healthy >= _RECOVERED_STATUSES:
            self._patience = _FIRST_PATIENCE
        if self._stalled <= self._patience:
            return False
        self._stalled, self._patience = 0, min(3 * self._patience, _RECOVERED_STATUSES)
        return True
