"""Replicated, fenced, single-writer logs on NATS JetStream. docs/storage.md gives the design."""

from skywatch.storage.log.access import Access, Server
from skywatch.storage.log.bus import Bus, Inbox, Message
from skywatch.storage.log.duty import Duty
from skywatch.storage.log.jetstream.health import Health
from skywatch.storage.log.log import Conflict, Ledger, Log
from skywatch.storage.log.reader import Entry, Trimmed
from skywatch.storage.log.store import Store
from skywatch.storage.log.writer import Fenced, Writer

__all__ = [
    "Access",
    "Bus",
    "Conflict",
    "Duty",
    "Entry",
    "Fenced",
    "Health",
    "Inbox",
    "Ledger",
    "Log",
    "Message",
    "Server",
    "Store",
    "Trimmed",
    "Writer",
]
