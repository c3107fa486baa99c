"""The storage node: the gate, and then nats-server in the same process."""

import os
from hashlib import sha256
from pathlib import Path
from typing import Any, Final, NoReturn

import msgspec

from skywatch.base.private import write_private
from skywatch.storage.log.access import SYSTEM, Access, address, machine_tag
from skywatch.storage.log.bus import MESSAGE_BYTES
from skywatch.storage.log.jetstream.system import BARRED, DAMAGED, RESCUE
from skywatch.storage.log.server.admission import Report
from skywatch.storage.log.server.credentials import with_credentials
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.gate import pass_gate
from skywatch.storage.log.server.reports import AT_START, AtStart
from skywatch.storage.log.server.withholding import withhold
from skywatch.storage.log.server.witness import PID_FILE, Witness

# A copy shares its route with Raft. The default, 64 MiB, queues for seconds on a busy link, and
# copies then time out and start again. So did 8 MiB: see journal/copying-after-a-cut.md. With
# 1 MiB, they time out waiting for their turn.
_COPY_WINDOW_BYTES: Final = 4 << 20
_DIRECT_GETS: Final = "$JS.API.DIRECT.GET.>"


async def serve(access: Access, machine: str, data_dir: Path, program: str) -> NoReturn:
    data_dir = data_dir.resolve()
    data_dir.mkdir(parents=True, exist_ok=True)
    disk = Disk(data_dir)
    admitted, lineage = await pass_gate(access, machine, disk)
    withheld = admitted.withheld or frozenset()
    write_private(data_dir / PID_FILE, b"%d" % os.getpid())
    Witness(access, machine, disk).begin(lineage, withheld)
    os.chdir(data_dir)  # by which the keeper knows that the pid is this server's
    with os.fdopen(os.memfd_create("config"), "wb", 0) as config:  # as it holds the password
        settings = configuration(access, machine, disk, admitted)
        config.write(msgspec.json.encode(withhold(settings, withheld)))
        config.seek(0)
        os.set_inheritable(config.fileno(), True)
        os.execv(program, [program, "--config", f"/dev/fd/{config.fileno()}"])


def configuration(access: Access, machine: str, disk: Disk, admitted: Report) -> dict[str, Any]:
    me = access.server(machine)
    secret = sha256(access.password.encode()).hexdigest()  # safe to put in a URL
    login = "" if access.tls else f"route:{secret}@"  # a route cannot have two, so none can rotate
    peers = [server for server in access.servers if server != me]
    at_start = AtStart(admitted.start, disk.positions(), disk.lanes(), admitted.voters)
    noted = disk.damaged()
    damaged = " ".join(sorted(group for group, lane in at_start.lanes.items() if lane in noted))
    cluster: dict[str, Any] = {
        "name": "skywatch",
        "listen": address(access.listen, me.route_port),
        "advertise": address(me.host, me.route_port),
        "no_advertise": True,
        "authorization": {"timeout": 10} | ({"user": "route", "password": secret} if login else {}),
        "routes": [f"nats://{login}{address(p.host, p.route_port)}" for p in peers],
        "permissions": {way: {"deny": [_DIRECT_GETS, RESCUE]} for way in ("import", "export")},
        "ping_interval": "1s",  # to replace a route soon after a partition heals
        "ping_max": 4,
    }
    config: dict[str, Any] = {
        "server_name": me.name,
        "server_metadata": {AT_START: msgspec.json.encode(at_start).decode()}
        | dict.fromkeys((DAMAGED, BARRED), damaged),
        "server_tags": [machine_tag(machine)],
        "listen": address(access.listen, me.port),
        "max_payload": MESSAGE_BYTES,
        "no_fast_producer_stall": True,  # a frozen receiver loses messages, and slows nobody
        "reconnect_error_reports": 600,  # or a peer that is gone fills the log
        "authorization": {"timeout": 10},
        "system_account": SYSTEM,
        "jetstream": {
            "store_dir": str(disk.folder),
            "sync_interval": "always",
            "max_file_store": 1 << 60,  # the default is fixed by the free space at start
            "max_outstanding_catchup": _COPY_WINDOW_BYTES,
        },
        "cluster": cluster,
    }
    return with_credentials(config, access)
