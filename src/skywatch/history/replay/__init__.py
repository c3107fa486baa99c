"""Computes stored verdicts again, from the logs and the archive."""
