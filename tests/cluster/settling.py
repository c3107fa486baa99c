"""The controller's steps, on machines that at once do all that is asked of them."""

import pytest

from skywatch.cluster.health import DRAINED, SHARE_OF, MachineStatus, NodeStatus
from skywatch.cluster.planning import changes
from skywatch.cluster.planning.healing import Sighting, next_layout


def sighting(layout, dead=(), unwell=()):
    def status(name):
        nodes = [
            NodeStatus(
                ["starting"] * (node.name in unwell),
                {DRAINED: "yes", SHARE_OF: layout.version},
                registry_version=1,
                name=node.name,
                role=node.role,
                machine=name,
                pid=1,
                data_dir=None,
            )
            for node in layout.nodes
            if node.machine == name
        ]
        return MachineStatus(name=name, nodes=nodes, layout_version=layout.version)

    alive = {m.name: status(m.name) for m in layout.known_machines if m.name not in dead}
    return Sighting(
        alive, overdue=dead, holding={*layout.servers} - {*changes.spare_servers(layout)}
    )


def settled(layout, dead=()):
    for _ in range(100):
        before, layout = layout, next_layout(layout, sighting(layout, dead))
        if layout == before:
            return layout
        assert layout.version > before.version
    pytest.fail("the layout never settled")
