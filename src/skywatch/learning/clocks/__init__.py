"""Learns every receiver's clock from the traffic, trusting no clock and no single aircraft."""

from skywatch.learning.clocks.calibrator import ClockCalibrator

__all__ = ["ClockCalibrator"]
