"""Replicated, fenced, single-writer logs on NATS JetStream. docs/storage.md gives the design."""

from skywatch.log.access import Access, Server
from skywatch.log.bus import Bus, Inbox, Message
from skywatch.log.duty import Duty
from skywatch.log.jetstream.health import Health
from skywatch.log.log import Conflict, Ledger, Log
from skywatch.log.reader import Entry, Trimmed
from skywatch.log.store import Store
from skywatch.log.writer import Fenced, Writer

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
