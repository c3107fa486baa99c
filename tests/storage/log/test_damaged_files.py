"""One server restarts with each kind of its files spoiled in each way, and mends itself."""

import pytest

from skywatch.testbed.storage.traffic import supervise, traffic
from skywatch.testbed.storage.waiting import background
from tests.support.damage import DAMAGES, flip_a_bit

pytestmark = pytest.mark.cluster

OF_A_STORE = ("meta.inf", "meta.sum", "msgs/*.blk", "msgs/index.db")
OF_A_GROUP = (*OF_A_STORE, "tav.idx", "peers.idx", "snapshots/*")
RAFT_LOG = "jetstream/system/_js_/*/msgs/*.blk"
KINDS = (
    *(f"jetstream/system/_js_/*/{pattern}" for pattern in OF_A_GROUP),
    *(f"jetstream/skywatch/streams/*/{pattern}" for pattern in OF_A_STORE),
    "server.pid",
)


async def restart_with(servers, flow, damage, *patterns):
    # A clean stop leaves a snapshot and an index, and empties the Raft log.
    (servers.kill if patterns == (RAFT_LOG,) else servers.stop)("a")
    paths = [path for pattern in patterns for path in servers.data_dir("a").glob(pattern)]
    # A lane that has never had an entry holds one fence, which no replica needs.
    paths = [path for path in paths if path.suffix != ".blk" or path.stat().st_size > 200]
    assert paths
    for path in paths:
        damage(path)
    async with background(supervise(servers, "a")):
        servers.start("a")
        await flow.write(5)
        await servers.healthy()
        await flow.check()


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("kind", KINDS)
async def test_every_file_of_one_kind_is_spoiled(servers, kind, damage):
    async with traffic(servers) as flow:
        await flow.write(20)
        await servers.healthy()
        await restart_with(servers, flow, damage, kind)


async def test_damage_in_many_lanes_takes_one_more_restart(servers):
    def spoil_the_servers_own_fields(path):
        data = bytearray(path.read_bytes())
        data[int.from_bytes(data[:3], "little") + 13] ^= 1  # the second record's time
        path.write_bytes(data)

    async with traffic(servers) as flow:
        for number in range(12):
            ledger = await flow.store.ledger(f"ledger-{number}")
            for _ in range(3):
                await ledger.append(bytes(range(256)))
        await servers.healthy()
        blocks = "jetstream/skywatch/streams/ledger-*/msgs/*.blk"
        await restart_with(servers, flow, spoil_the_servers_own_fields, blocks)
        log = (servers.folder / "a.log").read_text()
        assert log.count("replacing a damaged") == 12 and log.count("Starting nats-server") <= 4


async def test_a_group_loses_its_snapshot_and_its_name(servers):
    async with traffic(servers) as flow:
        await flow.write(20)
        await servers.healthy()
        patterns = (f"jetstream/system/_js_/S-*/{name}" for name in ("meta.inf", "snapshots/*"))
        await restart_with(servers, flow, flip_a_bit, *patterns)
