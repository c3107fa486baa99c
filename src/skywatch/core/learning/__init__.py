"""Believed traffic to new model versions."""
