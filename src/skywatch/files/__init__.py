"""Receiver lists and recordings, and importers from other formats."""
