"""Keeps each receiver's delay, gain and health up to date."""

from skywatch.core.learning.radios.calibrator import RadioCalibrator

__all__ = ["RadioCalibrator"]
