"""Committing batches to the log once each, and keeping them on the disk until then."""
