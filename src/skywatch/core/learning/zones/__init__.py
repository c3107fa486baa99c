"""Finds where spoofing is going on, from the latest `sightings` of every aircraft.

`spots` are places that several claim at once, and `areas` are where several are struck together.
"""

from skywatch.core.learning.zones.finder import ZoneFinder

__all__ = ["ZoneFinder"]
