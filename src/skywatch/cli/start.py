import click

from skywatch.base.errors import InputError
from skywatch.cli._cluster import config_option
from skywatch.cluster.config import LODGERS, Config, Layout, NodeSpec, Role, load_config
from skywatch.cluster.health import CHILDREN
from skywatch.cluster.supervision.control import ask

_TIMEOUT_S = 30.0


@click.command()
@click.argument("name")
@config_option
@click.option(
    "--trust-disk",
    is_flag=True,
    help="Vouch that a storage node's data is not an old copy, so that it need not wait for both "
    "of its peers. If it is an old copy, saved data can be lost.",
)
def command(name: str, config: Config, trust_disk: bool) -> None:
    """Start a stopped node again, with whatever its data folder now holds."""
    parent, _, role = name.rpartition("-")
    if role in CHILDREN and parent.startswith(Role.DISPATCHER):
        click.echo(f"{name} is started by {parent}, whenever that runs")
        return
    for machine, lost in config.layout.lost.items() if config.machine is None else ():
        if any(node.name == name for node in lost.nodes):
            _bring_back(config, machine)
            click.echo(f"{name} starts with the rest of {machine}, which was lost")
            return
    node = config.layout.node(name)
    if config.machine and config.layout.machine(node.machine).lodges_with == config.machine:
        config = load_config(config.folder / LODGERS / node.machine)
    if node not in config.local_nodes:
        raise InputError(f"{name} runs on {node.machine}: start it there")
    if trust_disk and node.role is not Role.STORAGE:
        raise InputError("--trust-disk is for storage nodes")
    answer = ask(config, "POST", f"/start/{name}", _TIMEOUT_S)
    if trust_disk:
        _trust(config, node, pid=int(answer.split()[-1]))
    click.echo(f"{answer.decode()}, and its disk is trusted" if trust_disk else answer)


def _bring_back(config: Config, machine: str) -> None:
    """Under `up` a machine has no supervisor of its own, by which the controller could see it."""
    from skywatch.cluster import access, edits  # slow to import, and rarely needed
    from skywatch.cluster.planning.changes import with_return

    def change(layout: Layout) -> Layout:
        return with_return(layout, machine) if machine in layout.lost else layout

    access.commit(config, lambda now: edits.rearrange(now, change))


def _trust(config: Config, node: NodeSpec, pid: int) -> None:
    from skywatch.storage.log.server.gate import trust  # slow to import, and rarely needed

    data_dir = config.data_dir(node)
    assert data_dir
    trust(data_dir, pid)
