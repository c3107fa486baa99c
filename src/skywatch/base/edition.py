"""Which set of formats a cluster writes, so that two releases can run in it together.

A release that changes any stored or sent format adds an edition. It reads the new format at once,
but writes it only `if edition.in_force >= N`. `skywatch upgrade --finish` raises that, once every
machine can read it.
"""

from typing import Final

SUPPORTED: Final = (1, 2, 3, 4)
"""Those that this release can run in, the newest last. In the first it writes the second."""

in_force = SUPPORTED[-1]
"""In a cluster's processes, this follows the layout."""
