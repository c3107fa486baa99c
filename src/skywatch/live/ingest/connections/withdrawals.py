"""Who was lately allowed to feed.

What a revoked feeder had already sent is recorded, also if a paused node has yet to accept its
connection, or to meet it behind a hub. By then the registry no longer says whose it is.
"""

from skywatch.cluster.registry import Registry, uuid_digest


class Withdrawals:
    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._senders, self._listed = self._allowed()
        self._withdrawn: dict[bytes, tuple[int | str, float]] = {}  # and when this node learned it

    def note_change(self, now: float) -> dict[tuple[str, bytes], int]:
        """Returns the receivers that hubs may no longer forward, by hub and `source_digest`."""
        senders, listed = self._senders, self._listed
        self._senders, self._listed = self._allowed()
        for digest in senders.keys() - self._senders.keys():
            self._withdrawn[digest] = senders[digest], now
        return {key: listed[key] for key in listed.keys() - self._listed.keys()}

    def sender_at(self, uuid: str, time: float) -> int | str | None:
        """Whom a withdrawn UUID named, if this node would still have let it in at that time."""
        sender, until = self._withdrawn.get(uuid_digest(uuid), (None, time))
        return sender if time < until else None

    def _allowed(self) -> tuple[dict[bytes, int | str], dict[tuple[str, bytes], int]]:
        receivers, hubs = self._registry.receivers, self._registry.hubs.values()
        rows = {each.uuid_digest: row for row, each in enumerate(receivers) if each.uuid_digest}
        listed = {
            (hub.id, source): rows[digest]
            for hub in hubs
            for source, digest in hub.receivers.items()
            if digest in rows
        }
        return {**rows, **{hub.uuid_digest: hub.id for hub in hubs if hub.uuid_digest}}, listed
