"""Incidents whose aircraft are heard about as well as when they were suspect, and no longer are.

Without clocks an incident takes minutes to clear. But a far spoof would still show to those who
heard it before, so its area event need not wait for that. None of this is saved.
"""

from dataclasses import dataclass
from typing import Final

from skywatch.core.engine.judging.incidents import CLEARING_S, UNHEARD_S
from skywatch.core.engine.outcome import Outcome, Verdict, incident_id

FAR_KM: Final = 100.0
"""A smaller offset may show only to clocks, and so be hidden by their failure."""

_OF_WITNESSES = 0.75
_MESSAGES = 2 * CLEARING_S


@dataclass(slots=True)
class _Heard:
    time: float  # of its last suspect message
    witnesses: float  # of those, on average
    since: int = 0  # well-heard messages


class Respites:
    def __init__(self) -> None:
        self._heard: dict[str, _Heard] = {}

    def take(self, outcome: Outcome) -> None:
        rows = outcome.verdicts
        rows = rows[(rows["incident"] != 0) & (rows["revision"] == 0) & ~rows["late"]]
        columns = rows[["head", "incident", "time", "verdict", "witnesses"]]
        for head, began, time, verdict, witnesses in columns.tolist():
            heard = self._heard.get(name := incident_id(head & 0xFFFFFF, began))
            if verdict == Verdict.SUSPECT:
                usual = heard.witnesses if heard else witnesses
                self._heard[name] = _Heard(time, usual + (witnesses - usual) / _MESSAGES)
            elif heard and witnesses >= max(_OF_WITNESSES * heard.witnesses, 2):
                heard.since += 1

    def incidents(self, now: float) -> set[str]:
        self._heard = {name: h for name, h in self._heard.items() if h.time > now - UNHEARD_S}
        return {name for name, heard in self._heard.items() if heard.since >= _MESSAGES}
