"""Learns every receiver's clock from the traffic, trusting no clock and no single aircraft.

Samples go into a `window`. Once a second, `watch` finds each new message's `consensus` and holds it
against the clocks' `tracks`; `adjust` corrects them all together; `acquire` fits a `line` to the
`history` of each clock that has none; and `health` decides what is published.
"""

from skywatch.core.learning.clocks.calibrator import ClockCalibrator

__all__ = ["ClockCalibrator"]
