"""Area events: open incidents that are heard near one another, directly or through a chain.

An event never splits. When events meet, the one with the most open incidents keeps its ID, so an
incident is renamed at most log2(n) times while an event of n incidents forms.
"""

from collections import Counter
from collections.abc import Collection, Mapping

import numpy as np
import scipy  # its parts load when first used, which spares the nodes that only read alerts

from skywatch.formats.alerts import Alert

LINK_KM = 200.0
"""About as well as who heard an aircraft can place it when no clock is usable."""

_LINK_COSINE = np.cos(LINK_KM / 6371.0)


def regroup(incidents: Mapping[str, Alert], moved: Collection[str]) -> dict[str, str]:
    """The new event of each incident whose event changes, now that some have opened or moved.

    `incidents` holds the latest alert of every open incident, oldest incident first.
    """
    alerts = list(incidents.values())
    groups: dict[int, list[Alert]] = {}
    for alert, label in zip(alerts, _components(alerts, moved), strict=True):
        groups.setdefault(label, []).append(alert)
    changes: dict[str, str] = {}
    for group in groups.values():
        if len(group) > 1:
            sizes = Counter(alert.area_event for alert in group if alert.area_event)
            event = sizes.most_common(1)[0][0] if sizes else f"area-{group[0].incident}"
            changes |= {alert.incident: event for alert in group if alert.area_event != event}
    return changes


def _components(alerts: list[Alert], moved: Collection[str]) -> list[int]:
    lat, lon = np.radians([(alert.heard_lat, alert.heard_lon) for alert in alerts]).T
    up = np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
    firsts: dict[str, int] = {}
    events = np.array(
        [firsts.setdefault(a.area_event or a.incident, row) for row, a in enumerate(alerts)]
    )
    movers = [row for row, alert in enumerate(alerts) if alert.incident in moved]
    near = [events[(up * up[row]).sum(axis=1) >= _LINK_COSINE] for row in movers]
    ends = np.repeat(events[movers], [*map(len, near)]), np.concatenate(near)
    links = scipy.sparse.coo_array(
        (np.ones(len(ends[0]), bool), ends), shape=(len(alerts), len(alerts))
    )
    return list(
        scipy.sparse.csgraph.connected_components(links, directed=False)[1][events].tolist()
    )
