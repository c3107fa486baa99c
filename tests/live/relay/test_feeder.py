import asyncio
import contextlib
import ssl
import time

import pytest
import structlog.testing

from skywatch.base.errors import SkywatchError
from skywatch.cluster.planning.certificates import Authority
from skywatch.core.intake.records import BACKLOG
from skywatch.live.ingest.relays import Relays
from skywatch.live.relay import feeder
from skywatch.live.relay.feeder import Address, Feeder
from skywatch.live.relay.spool import Spool
from tests.core.intake.streams import beast, position
from tests.live.ingest.rig import Rig, until
from tests.support.cluster import uuid_of


class Decoder:
    """Listens like dump1090, and splits frames across writes."""

    def __init__(self):
        self.sent, self._writer = 0, None

    def serve(self, _reader, writer):
        self._writer = writer

    async def hear(self, count):
        await until(lambda: self._writer)
        data = b"".join(beast(position(0x1A1A1A, self.sent + i)) for i in range(count))
        self.sent += count
        for half in (data[:30], data[30:]):
            self._writer.write(half)
            await asyncio.sleep(0.25)


@contextlib.asynccontextmanager
async def feeding(rig, path, tls=None, receiver="r1"):
    decoder = Decoder()
    targets = [Address("127.0.0.1", spec.ports["relay"]) for spec in rig.specs]
    server = await asyncio.start_server(decoder.serve, "127.0.0.1", 0)
    with contextlib.closing(server), contextlib.closing(Spool(path, 10**6)) as spool:
        source = Address(*server.sockets[0].getsockname())
        task = asyncio.create_task(Feeder(uuid_of(receiver), spool, targets, tls).run(source))
        try:
            yield decoder, spool
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task


@pytest.mark.parametrize("doubted", ["were recorded", "were not recorded"])
async def test_a_crash_with_pieces_in_doubt_loses_and_repeats_none(doubted, tmp_path, monkeypatch):
    async with Rig(nodes=2) as rig, feeding(rig, tmp_path / "spool") as (decoder, spool):
        await decoder.hear(10)
        await until(lambda: len(rig.serials(1)) == 10 and not spool.bytes)
        victim = int(rig.receptions()["id"][0] > 2**40)
        with monkeypatch.context() as patch:
            patch.setattr(Relays, "acknowledge", lambda *_: None)
            rig.nodes[victim].store.dead = doubted == "were not recorded"
            await decoder.hear(10)
            await until(lambda: doubted == "were not recorded" or len(rig.serials(1)) > 10)
            await rig.crash(victim)
        await decoder.hear(10)
        await until(lambda: 29 in rig.serials(1))
        assert spool.bytes
        await rig.start(victim)
        await until(lambda: not spool.bytes)
    assert sorted(rig.serials(1)) == list(range(30))


async def test_frames_outlive_the_feeder_and_arrive_as_backlog_with_their_age(tmp_path):
    rig = Rig()
    async with feeding(rig, tmp_path / "spool") as (decoder, spool):
        await decoder.hear(2000)
        await until(lambda: spool.bytes >= 2000 * 26)
        heard = time.time()
    await asyncio.sleep(2.6)
    async with rig, feeding(rig, tmp_path / "spool") as (_, spool):
        await until(lambda: not spool.bytes)
    receptions = rig.receptions()
    assert sorted(rig.serials(1)) == list(range(2000))
    assert set(receptions["flags"]) == {BACKLOG}
    assert all(receptions["server_time"] - receptions["lag_s"] < heard + 2)


async def test_pieces_go_elsewhere_once_their_node_is_given_up(tmp_path, monkeypatch):
    monkeypatch.setattr(feeder, "GIVE_UP_S", 0.0)
    with contextlib.closing(Spool(tmp_path / "spool", 1000)) as spool:
        spool.add(beast(position(1, 7)), time.time())
        spool.take("a node that is gone", 0, 1, time.time(), bind=True)
    async with Rig() as rig, feeding(rig, tmp_path / "spool"):
        await until(lambda: rig.serials(1) == [7])


async def test_tls_needs_the_clusters_authority_and_a_known_uuid(tmp_path):
    rig = Rig(folder=tmp_path, machine="a")
    Authority.create("test").enrol(rig.config.layout.machines[0], rig.config.tls)
    trusting = ssl.create_default_context(cafile=rig.config.tls.ca)
    refusals = [
        (ssl.create_default_context(), "r1", "CERTIFICATE_VERIFY_FAILED"),
        (trusting, "stranger", "unknown or revoked UUID"),
    ]
    async with rig:
        for tls, receiver, cause in refusals:
            with structlog.testing.capture_logs() as lines:
                async with feeding(rig, tmp_path / "spool", tls, receiver):
                    await until(lambda cause=cause, lines=lines: cause in str(lines))
            assert uuid_of(receiver) not in str(lines)
        async with feeding(rig, tmp_path / "spool", trusting) as (decoder, _):
            await decoder.hear(3)
            await until(lambda: rig.serials(1) == [0, 1, 2])


def test_a_spool_has_a_limit_and_one_user_and_leaves_other_files_alone(tmp_path):
    spool = Spool(tmp_path / "spool", 10)
    assert [spool.add(bytes(size), 0.0) for size in (6, 6, 4)] == [True, False, True]
    (tmp_path / "notes").write_text("not a database, " * 20)
    for name in ("spool", "notes"):
        with pytest.raises(SkywatchError, match="cannot use"):
            Spool(tmp_path / name, 10)
    assert (tmp_path / "notes").read_text() == "not a database, " * 20
