"""Says plainly what a layout's data centres do not protect it from."""

from collections import Counter

from skywatch.base.spreading import FEWEST_PLACES
from skywatch.cluster.config import Layout
from skywatch.cluster.planning.storing import MOST_REPLICAS, choose_servers


def not_survived(layout: Layout) -> list[str]:
    if layout.lodgers:
        host = layout.lodgers[0].lodges_with
        return [
            f"{host} holds most replicas, so verdicts stop if it does, and only a backup outlasts "
            "its disk. With three machines any one may fail: see `skywatch machines add`"
        ]
    storing = (machine for machine in layout.machines if machine.name in layout.servers)
    sizes = Counter(machine.datacenter for machine in storing if machine.datacenter)
    if 0 < len(sizes) < FEWEST_PLACES:
        return [
            f"verdicts would stop if {' or '.join(sizes)} were lost: with fewer than "
            f"{FEWEST_PLACES} data centres, the cluster survives only the loss of "
            + ("one machine" if layout.survives == 1 else "two machines")
        ]
    warnings = [
        f"{name} has {size} of the {sizes.total()} machines that store. While it is lost, "
        "verdicts go on, but no log can be made, moved or backed up"
        for name, size in sizes.items()
        if 2 * size >= sizes.total()
    ]
    could_store = len(choose_servers(layout.machines))
    if len(layout.machines) > MOST_REPLICAS > could_store:
        warnings.append(
            "two data centres have one machine each. Verdicts would stop if both of those "
            "failed: to survive the loss of any two machines, give either a second"
        )
    return warnings
