"""Which machines store, and how many replicas each lane has. The other machines only compute."""

from collections import Counter
from collections.abc import Container, Sequence
from typing import Final

from skywatch.base.spreading import failure_domains, interleaved
from skywatch.cluster.config import Machine

FEWEST_MACHINES: Final = 3
MOST_SERVERS: Final = 6
"""Two in each of three data centres. Servers talk in pairs, and every process dials them all."""
MOST_IN_A_DOMAIN: Final = 2
"""With more, its loss could take a majority of five replicas, or of the servers."""
MOST_REPLICAS: Final = 5


def choose_servers(
    machines: Sequence[Machine], storing: Container[str] = (), dead: Container[str] = ()
) -> list[str]:
    """The machines that should store. Those that already do come first, and then the living."""
    domains = failure_domains({machine.name: machine.place for machine in machines})
    ranked = sorted(machines, key=lambda m: 0 if m.name in storing else 1 + (m.name in dead))
    chosen, seen = [], Counter[str]()
    for machine in interleaved(ranked, lambda machine: machine.place):
        seen[domain := domains[machine.name]] += 1
        if seen[domain] <= MOST_IN_A_DOMAIN:
            chosen.append(machine.name)
    return chosen[:MOST_SERVERS]


def replicas_on(servers: int) -> int:
    """Returns how many a lane has on so many servers. Four would survive no more than three."""
    return MOST_REPLICAS if servers >= MOST_REPLICAS else FEWEST_MACHINES
