import contextlib
import sys
from pathlib import Path

import click
import msgspec
import psutil

from skywatch.base.errors import SkywatchError
from skywatch.cli._cluster import folder_option
from skywatch.cluster.config import Config, load_config
from skywatch.cluster.health import CHILDREN, FROZEN, ClusterStatus, NodeStatus
from skywatch.cluster.supervision.control import read_status


@click.command()
@folder_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON, whatever the exit code.")
def command(folder: Path, as_json: bool) -> None:
    """Show every node. Exits 0 only if the cluster could take a failure at full speed."""
    try:
        status = read_status(config := load_config(folder))
        _add_children(status, config)
    except SkywatchError as error:
        status = ClusterStatus(ready=False, problems=[str(error)])
    if as_json:
        click.echo(msgspec.json.encode(status))
    else:
        from skywatch.cli._display import print_status  # Rich, which pollers need not wait for

        print_status(status)
    sys.exit(0 if status.ready else 1)


def _add_children(status: ClusterStatus, config: Config) -> None:
    """Each comes before its dispatcher, with which it dies, so all can be signalled in order."""
    nodes, local = list[NodeStatus](), {each.name for each in config.local_nodes}
    for node in status.nodes:
        for role in (each for each in CHILDREN if f"{each}_pid" in node.facts):
            name, pid = f"{node.name}-{role}", int(node.facts.pop(f"{role}_pid"))
            own = msgspec.structs.replace(node, name=name, role=role, pid=pid, data_dir=None)
            own.facts, own.problems, own.alarms = {}, [], []
            with contextlib.suppress(psutil.Error):
                if node.name in local and psutil.Process(pid).status() == psutil.STATUS_STOPPED:
                    own.problems, status.ready = [FROZEN], False
                    status.problems = [*status.problems, f"{name}: {FROZEN}"]
            nodes.append(own)
        nodes.append(node)
    status.nodes = nodes
