import functools
from pathlib import Path

import click
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.base.log_format import configure_logging
from skywatch.cli._cluster import config_option, restart_option
from skywatch.cli._paths import FOLDER
from skywatch.cluster.config import Config
from skywatch.cluster.ownership import claim_data, holds_files
from skywatch.cluster.planning.certificates import backdate
from skywatch.cluster.planning.folders import first_registry
from skywatch.cluster.supervision.credentials import finish_exchange
from skywatch.cluster.supervision.file_systems import require_safe_file_system
from skywatch.cluster.supervision.host import claim, run_host
from skywatch.cluster.supervision.lodgers import lodgers_running
from skywatch.storage.log.server.program import find_server, version_of


@click.command()
@config_option
@click.option("--listen", help="The address to bind, if not the one that others connect to.")
@click.option("--data", type=FOLDER, help="Where to keep the data, if not in the folder.")
@click.option(
    "--proxy-protocol/--no-proxy-protocol",
    default=None,
    help="Feeders come through a load balancer that sends PROXY headers.",
)
@click.option(
    "--trial",
    is_flag=True,
    envvar="SKYWATCH_TRIAL",
    help="Begin the data even on a file system that can lose it in a power cut.",
)
@restart_option
def command(
    config: Config,
    listen: str | None,
    data: Path | None,
    proxy_protocol: bool | None,
    trial: bool,
    restart: bool,
) -> None:
    """Run one machine of a cluster, from the folder that `init` wrote for it.

    The folder remembers --listen, --data and --proxy-protocol.
    """
    if config.machine is None or config.tls is None:
        raise InputError(f"{config.folder} holds a whole cluster: start it with `skywatch up`")
    configure_logging(machine=config.machine)
    with claim(config.folder):
        chosen = replace(
            config,
            listen=listen or config.listen,
            data=data.resolve() if data else config.data,
            proxy_protocol=config.proxy_protocol if proxy_protocol is None else proxy_protocol,
        )
        old_data, new_data = (each.folder / each.data for each in (config, chosen))
        if holds_files(old_data) and not holds_files(new_data):
            raise InputError(f"this machine's data is in {old_data}: move it to {new_data} first")
        host = config.own_machine.host
        is_on_loopback = host.startswith("127.") or host in ("localhost", "::1")  # a trial too
        if not (trial or is_on_loopback or config.own_machine.lodges_with):
            require_safe_file_system(new_data, version_of(Path(find_server(config.folder))))
        claim_data(chosen)
        if chosen != config:
            chosen.save()
        finish_exchange(config.tls)
        backdate(config.tls)
        with lodgers_running(chosen):
            run_host(chosen, functools.partial(first_registry, chosen), restart=restart)
