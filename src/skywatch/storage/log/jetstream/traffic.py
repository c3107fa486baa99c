"""Counts of the bytes and messages that a process exchanges with the storage servers."""

from typing import Final

from prometheus_client import Counter


class Traffic:
    def __init__(self, name: str, meaning: str, *labels: str) -> None:
        self._bytes = Counter(f"skywatch_{name}_bytes", f"Bytes {meaning}", labels)
        self._messages = Counter(f"skywatch_{name}_messages", f"Messages {meaning}", labels)
        self._series: dict[tuple[str, ...], tuple[Counter, Counter]] = {}

    def count(self, size: int, *labels: str) -> None:
        if labels not in self._series:
            self._series[labels] = self._bytes.labels(*labels), self._messages.labels(*labels)
        sizes, messages = self._series[labels]
        sizes.inc(size)
        messages.inc()


LOG_WRITTEN: Final = Traffic("log_written", "sent to be appended to a log", "log")
LOG_READ: Final = Traffic("log_read", "read from a replica of a log", "log", "replica")
BUS_SENT: Final = Traffic("bus_sent", "published on the bus", "topic")
BUS_RECEIVED: Final = Traffic("bus_received", "received from the bus", "topic")
