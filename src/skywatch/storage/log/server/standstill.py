"""When a running server keeps out one without which no leader can be elected. Pure logic.

The other waits for this one to catch up, since the two could elect it. But with no leader it never
does. So it must start again with no proof, and then goes after the other, or joins only to vote.
So must one that is further than all others, in case it was `never_added`.
"""

from collections import Counter
from itertools import product
from typing import Final

from skywatch.storage.log.server.admission import CANDIDACY, Reports
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position
from skywatch.storage.log.server.membership import never_added

LOOKS: Final = 60  # 15 s or more, in which any leader would have sent it an entry


class Standstill:
    def __init__(self, machine: str) -> None:
        self._me = machine
        self._looks = Counter[tuple[str, Position]]()  # in a row, at each end that is in the way
        self.is_possible = False  # ends that move from one look to the next only show a busy lane

    def has_lasted(self, reports: Reports) -> bool:
        before, ends = self._looks, self._in_the_way(reports)
        self._looks = Counter({end: before[end] + 1 for end in ends})
        self.is_possible = bool(ends & before.keys() if before else ends)
        return any(looks > LOOKS for looks in self._looks.values())

    def _in_the_way(self, reports: Reports) -> set[tuple[str, Position]]:
        own, answers = reports[self._me], [*filter(None, reports.values())]
        if not own or len(answers) < len(reports):
            return set()
        alone = never_added(self._me, own.positions.get, reports)  # if its last entry added it
        return {(group, own.positions[group]) for group in alone} | {
            (group, end)
            for further, outside in product(answers, answers)
            if not further.goes_last  # its disk is full, so it could not lead anyway
            for group, furthest in further.positions.items()
            if own.is_in(group) and own.is_in(CANDIDACY + group) and not outside.is_in(group)
            if group == META or group in own.positions or own.id in further.voters.get(group, ())
            if (end := own.positions.get(group, Position())) < furthest
        }
