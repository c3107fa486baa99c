"""The segments that a backup's own copy of the catalogue lists.

Those are its whole archive. A run that was interrupted may have left others in the folder, under
names that a restored cluster will give to segments of its own.
"""

from collections.abc import Iterator, Mapping
from itertools import chain, pairwise
from typing import NamedTuple

from skywatch.cluster import logs
from skywatch.cluster.backups.folder import SavedLogs
from skywatch.history.archive.catalogue import Segment, decode_segment


class Listed(NamedTuple):
    segment: Segment
    before: Segment
    is_pending: bool  # it was not yet known to be on two machines

    def entries(self) -> dict[str, range | list[int]]:
        """By log."""
        ranges = self.segment.ranges(self.before).items()
        return {log: range(a, b + 1) for log, (a, b) in ranges} | self.segment.checkpoints

    def can_be_left(self, spans: Mapping[str, range]) -> bool:
        """Whether a cluster whose logs hold these entries will write it itself."""
        return self.is_pending and all(
            numbers[0] in spans.get(log, ()) for log, numbers in self.entries().items()
        )


def listed_in(saved: SavedLogs) -> Iterator[Listed]:
    span = saved.span(logs.ARCHIVE)
    segments = (decode_segment(saved.get(logs.ARCHIVE, number)) for number in span)
    written = decode_segment(saved.get(logs.ARCHIVE, span[-1])).archived if span else 0
    for before, segment in pairwise(chain([Segment()], segments)):
        yield Listed(segment, before, segment.number > written)
