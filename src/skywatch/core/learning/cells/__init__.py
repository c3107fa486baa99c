"""Learns what each receiver hears from where, beyond what physics predicts."""

from skywatch.core.learning.cells.learner import CellLearner

__all__ = ["CellLearner"]
