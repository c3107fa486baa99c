"""Grades verdicts and alerts against the simulator's truth. docs/evaluation.md has the terms."""
