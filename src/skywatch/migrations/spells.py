"""The spells that are implied by steps of the alert log from before spells were saved."""

from typing import Any

from msgspec.structs import replace

from skywatch.formats.alerts import Delivery
from skywatch.formats.reports import Flight
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Step

_QUIET_S = 5.0  # the last release saved a flight once it had been quiet for this long


def spells_in(step: Step[Any]) -> list[Spell]:
    """The versions of spells that any release's step holds."""
    if step.spells is not None:
        return step.spells
    jammed = [(f, each.area_event) for each in step.accounts for f in each.flights if f.no_fix]
    return [*map(_spoofed, step.deliveries), *(_without_fix(*each, step.time) for each in jammed)]


def _spoofed(delivery: Delivery) -> Spell:
    """The first engines' alerts do not say when a spoof began, but their incident's ID does."""
    alert = delivery.alert
    since = alert.spoofed_from or float(alert.incident.partition("-")[2])
    dated = replace(alert, spoofed_from=since, spoofed_until=max(alert.last_suspect, since))
    return Spell.of(dated, delivery.seqs)


def _without_fix(flight: Flight, event: str, saved: float) -> Spell:
    """Whether it recovered was not saved. One that was still heard goes on, until it lapses."""
    spell = Spell(flight.aircraft, "no_fix", flight.since, flight.until, None, flight.callsign)
    spell.ending = "unheard" if flight.until < saved - _QUIET_S else None
    spell.area_event, spell.operators, spell.levels_ft = event, flight.operators, flight.levels_ft
    for place in filter(None, (flight.first, flight.last)):
        spell.was_at(place)
    return spell
