"""Simulated worlds, and what grades and measures Skywatch in them. The detector imports none."""
