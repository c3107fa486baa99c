"""The node that checks and mends the replicas on its machine."""

from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.storage.log.server.keeper import keep


async def run(node: Node) -> None:
    (storage,) = node.layout.group(Role.STORAGE, node.spec.index)
    replicas = node.config.data_dir(storage)
    assert replicas
    node.ready()
    await keep(node.store, node.machine, replicas, node.way.give)
