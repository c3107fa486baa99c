"""Learns what each receiver hears from where, beyond what physics predicts."""

from skywatch.learning.cells.learner import CellLearner

__all__ = ["CellLearner"]
