"""`skywatch feed` is the command of the small `skywatch-feed` package."""

from skywatch_feed.cli import command

__all__ = ["command"]
