"""Finds an offset that many aircraft share, without using any clock.

Where most aircraft are out by one offset, the majority is no witness, and clocks fitted to their
claims would be wrong. But when two receivers hear two aircraft at about the same time, both clocks
cancel in the double `differences` of the arrival times, and what is left depends on the offset
alone. A `survey` of each district does the `fit`, and `corrections` applies it to the claims.
"""

from skywatch.core.learning.clocks.offsets.survey import Surveyor

__all__ = ["Surveyor"]
