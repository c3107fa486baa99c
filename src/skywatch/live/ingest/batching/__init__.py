"""Turning what a sweep has read into a batch of receptions."""
