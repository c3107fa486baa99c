"""Islands: sets of clocks that agreeing messages connect, and that so share one time scale."""

import numpy as np

from skywatch.base.jit import Array, inner, kernel


@inner
def link(tracks: Array, receiver: int, other: int) -> int:
    """Note that two clocks agreed. `other` is -1 or an earlier result. Returns their root."""
    root = _root(tracks, receiver)
    if other < 0:
        return root
    tracks[max(root, other)].link = min(root, other)
    return min(root, other)


@inner
def _root(tracks: Array, receiver: int) -> int:
    while tracks[receiver].link != receiver:
        tracks[receiver].link = tracks[tracks[receiver].link].link
        receiver = tracks[receiver].link
    return receiver


@kernel
def _flatten(tracks: Array) -> None:
    for receiver in range(len(tracks)):
        tracks[receiver].link = _root(tracks, receiver)


def split(tracks: Array) -> None:
    """Part the groups that nothing has linked since the last call.

    A clock that was linked to none is coasting. It stays with its island's largest group.
    """
    _flatten(tracks)
    islands, roots = tracks["island"], tracks["link"]
    keys = islands.astype(np.int64) * len(tracks) + roots
    groups, group_of, sizes = np.unique(keys, return_inverse=True, return_counts=True)
    homes = groups // len(tracks)
    order = np.lexsort((-sizes, homes))
    stays = (sizes == 1) | (homes == 0)
    stays[order[np.diff(homes[order], prepend=-1) > 0]] = True
    islands[:] = np.where(stays, homes, homes.max(initial=0) + 1 + np.arange(len(groups)))[group_of]
    roots[:] = np.arange(len(tracks))


def renumber(tracks: Array) -> int:
    """Number the islands from 1, largest first, and dissolve those of one clock. Counts them."""
    sizes = np.bincount(tracks["island"], minlength=1)
    sizes[0] = 0
    order = np.argsort(-sizes, kind="stable")[: np.count_nonzero(sizes > 1)]
    numbers = np.zeros(len(sizes), np.int32)
    numbers[order] = 1 + np.arange(len(order))
    tracks["island"] = numbers[tracks["island"]]
    return len(order)
