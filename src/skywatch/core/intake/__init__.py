"""Frames to receptions: the first stage of both live ingest and `score`."""
