"""Receiver lists and recordings."""
