"""When a running server keeps out one without which no leader can be elected. Pure logic.

The other waits for this one to catch up, since the two could elect it. But with no leader it never
does. So it must start again with no proof, and then goes after the other, or joins only to vote.
So must one that is the furthest but that no other log names, in case it was `never_added`.
"""

from collections import Counter
from itertools import product
from typing import Final

from skywatch.storage.log.server.admission import CANDIDACY, FEWEST, Reports
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position

LOOKS: Final = 60  # 15 s or more, in which any leader would have sent it an entry


class Standstill:
    def __init__(self, machine: str) -> None:
        self._me = machine
        self.looks = Counter[tuple[str, Position]]()  # in a row, at each end that is in the way

    def has_lasted(self, reports: Reports) -> bool:
        self.looks = Counter({end: self.looks[end] + 1 for end in self._in_the_way(reports)})
        return any(looks > LOOKS for looks in self.looks.values())

    def _in_the_way(self, reports: Reports) -> set[tuple[str, Position]]:
        own, answers = reports[self._me], [*filter(None, reports.values())]
        if not own or len(answers) < len(reports):
            return set()
        others = [each for each in answers if each is not own]
        unknown = {
            (group, end)
            for group, end in own.positions.items()
            if len(own.voters.get(group, ())) > FEWEST
            if not any(own.id in each.voters.get(group, ()) for each in others)
            if all(each.positions.get(group, Position()) < end for each in others)
        }
        return unknown | {
            (group, end)
            for further, outside in product(answers, answers)
            for group, furthest in further.positions.items()
            if own.is_in(group) and own.is_in(CANDIDACY + group) and not outside.is_in(group)
            if group == META or group in own.positions or own.id in further.voters.get(group, ())
            if (end := own.positions.get(group, Position())) < furthest
        }
