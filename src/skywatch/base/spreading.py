"""Spreading things over the places that can fail."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Final, TypeVar

FEWEST_PLACES: Final = 3
"""For a majority to outlive any one of them."""

_T = TypeVar("_T")


def majority(count: int) -> int:
    """The fewest of so many that are more than half."""
    return count // 2 + 1


def interleaved(items: Iterable[_T], place_of: Callable[[_T], str]) -> list[_T]:
    """The first of each place, then the second of each, and so on, but otherwise in order.

    So however many are taken from the front, they are in as many places as they can be.
    """
    seen = Counter[str]()

    def rank(item: _T) -> int:
        seen[place := place_of(item)] += 1
        return seen[place]

    return sorted(items, key=rank)


def failure_domains(places: Mapping[str, str]) -> dict[str, str]:
    """By machine, the largest unit around it whose loss the cluster is built to survive.

    That is its data centre if there are enough of those, and else itself.
    """
    enough = len({*places.values()}) >= FEWEST_PLACES
    return dict(places) if enough else {name: name for name in places}
