import asyncio
import contextlib
import sqlite3
import ssl
import sys
import time

import numpy as np
import pytest

from skywatch.cluster.planning.certificates import Authority
from skywatch.core.intake.beast import parse
from skywatch.core.intake.records import BACKLOG
from skywatch.live.ingest.connections.relays import Relay
from skywatch_feed import cli, feeder
from skywatch_feed.decoder import PIECE_S, whole_frames
from skywatch_feed.feeder import Credentials, Feeder
from skywatch_feed.network import Address
from skywatch_feed.spool import Spool
from tests.core.intake.streams import beast, position, real_capture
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
        credentials = Credentials(uuid_of(receiver), tls)
        task = asyncio.create_task(Feeder(lambda: credentials, spool, targets).run(source))
        try:
            yield decoder, spool
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task


@pytest.mark.parametrize("doubted", ["were recorded", "were not recorded"])
async def test_pieces_in_doubt_go_to_another_node_at_once(doubted, tmp_path, monkeypatch):
    async with Rig(nodes=2) as rig, feeding(rig, tmp_path / "spool") as (decoder, spool):
        await decoder.hear(10)
        await until(lambda: len(rig.serials(1)) == 10 and not spool.bytes)
        victim = int(rig.receptions()["id"][0] > 2**40)
        with monkeypatch.context() as patch:
            patch.setattr(Relay, "acknowledge", lambda *_: False)
            rig.nodes[victim].store.dead = doubted == "were not recorded"
            await decoder.hear(10)
            await until(lambda: doubted == "were not recorded" or len(rig.serials(1)) > 10)
            await rig.crash(victim)
        await decoder.hear(10)
        await until(lambda: 29 in rig.serials(1) and not spool.bytes)
    assert set(rig.serials(1)) == set(range(30))
    copies = rig.receptions()[["body", "connection"]].tolist()
    assert len(set(copies)) == len(copies)  # so that a resend is never taken for a new transmission


async def test_a_node_that_goes_silent_is_left(tmp_path, monkeypatch):
    monkeypatch.setattr(feeder, "ANSWER_S", 0.5)
    async with Rig(nodes=2) as rig, feeding(rig, tmp_path / "spool") as (decoder, _):
        monkeypatch.setattr(Relay, "acknowledge", lambda *_: False)
        await decoder.hear(1)
        await until(lambda: rig.headers(0) and rig.headers(1))


async def test_nothing_is_written_to_the_disk_while_the_cluster_keeps_up(tmp_path, monkeypatch):
    monkeypatch.setattr(feeder, "SAVE_S", 0.1)
    monkeypatch.setattr(feeder, "ANSWER_S", 30.0)
    async with Rig() as rig, feeding(rig, tmp_path / "spool") as (decoder, spool):
        before = [path.stat().st_mtime_ns for path in sorted(tmp_path.iterdir())]
        for _ in range(3):
            await decoder.hear(10)
        await until(lambda: len(rig.serials(1)) == 30 and not spool.bytes)
        assert [path.stat().st_mtime_ns for path in sorted(tmp_path.iterdir())] == before != []


def test_whole_frames_are_those_that_the_cluster_parses_wherever_reads_end():
    data, rest, kept = real_capture()[:300_000], b"", []
    for start in range(0, len(data), 61):
        frames, rest = whole_frames(rest + data[start : start + 61])
        kept.append(frames)
    expected = parse(data)[0]
    found = np.concatenate([parse(frames)[0] for frames in kept])
    assert np.array_equal(found, expected[expected["length"] > 2])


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
    assert all(receptions["flags"] & BACKLOG)
    assert all(receptions["server_time"] - receptions["lag_s"] < heard + 2)


async def test_a_spool_of_the_first_release_is_sent_whichever_node_it_waited_for(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "spool")) as db, db:
        db.executescript(
            "create table spool (id integer not null); pragma user_version = 1;"
            "create table pieces (number integer primary key autoincrement, time real, data blob,"
            " node text, bound real);"
        )
        for serial, node in [(7, "a node that is gone"), (8, None)]:
            piece = serial, time.time(), beast(position(1, serial)), node
            db.execute("insert into pieces values (?, ?, ?, ?, 0)", piece)
    async with Rig() as rig, feeding(rig, tmp_path / "spool") as (_, spool):
        await until(lambda: rig.serials(1) == [7, 8] and not spool.bytes)


async def test_tls_needs_the_clusters_authority_and_a_known_uuid(tmp_path, caplog):
    rig = Rig(folder=tmp_path, machine="a")
    Authority.create("test").enrol(rig.config.layout.machines[0], rig.config.tls)
    trusting = ssl.create_default_context(cafile=rig.config.tls.ca)
    refusals = [
        (ssl.create_default_context(), "r1", "CERTIFICATE_VERIFY_FAILED"),
        (trusting, "stranger", "unknown or revoked UUID"),
    ]
    async with rig:
        for tls, receiver, cause in refusals:
            async with feeding(rig, tmp_path / "spool", tls, receiver):
                await until(lambda cause=cause: cause in caplog.text)
            assert uuid_of(receiver) not in caplog.text
        async with feeding(rig, tmp_path / "spool", trusting) as (decoder, _):
            await decoder.hear(3)
            await until(lambda: rig.serials(1) == [0, 1, 2])


async def test_a_running_feeder_takes_up_a_new_authority_and_uuid_and_loses_nothing(tmp_path):
    rig, decoder = Rig(folder=tmp_path, machine="a"), Decoder()
    Authority.create("new").enrol(rig.config.layout.machines[0], rig.config.tls)
    (ca := tmp_path / "own-ca.pem").write_bytes(Authority.create("old").pem)
    (secret := tmp_path / "uuid").write_text(uuid_of("replaced"))
    async with rig, contextlib.AsyncExitStack() as stack, asyncio.timeout(120):
        server = await asyncio.start_server(decoder.serve, "127.0.0.1", 0)
        stack.callback(server.close)
        program = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", "from skywatch_feed.cli import command; command()"),
            *("--ca", ca, "--uuid-file", secret, "--spool", tmp_path / "spool"),
            f"--from=127.0.0.1:{server.sockets[0].getsockname()[1]}",
            f"--to=127.0.0.1:{rig.specs[0].ports['relay']}",
            stderr=asyncio.subprocess.PIPE,
        )
        stack.push_async_callback(program.communicate)
        stack.callback(program.kill)
        await decoder.hear(3)
        await program.stderr.readuntil(b"CERTIFICATE_VERIFY_FAILED")
        ca.write_bytes(rig.config.tls.ca.read_bytes())
        await program.stderr.readuntil(b"unknown or revoked UUID")
        secret.write_text(uuid_of("r1"))
        await program.stderr.readuntil(b"feeding")
        await until(lambda: rig.serials(1) == [0, 1, 2])


async def test_a_name_whose_lookup_hangs_does_not_keep_the_feeder_from_the_next(
    tmp_path, monkeypatch
):
    look_up = asyncio.get_running_loop().getaddrinfo

    async def hanging(host, *arguments, **options):
        if host == "silent.invalid":
            await asyncio.Future()
        return await look_up(host, *arguments, **options)

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", hanging)
    first = Address("silent.invalid", 1)
    monkeypatch.setattr(feeder, "random", feeder.random.Random())  # the nodes draw samples too
    monkeypatch.setattr(feeder.random, "sample", lambda targets, _: [first, *targets])
    async with Rig() as rig, feeding(rig, tmp_path / "spool") as (decoder, _):
        await decoder.hear(3)
        await until(lambda: rig.serials(1) == [0, 1, 2])


async def test_every_address_is_tried_within_one_longest_pause(tmp_path, monkeypatch):
    pauses, sleep = [], asyncio.sleep

    async def noting(seconds):
        pauses.append(seconds)
        await sleep(0)

    def refusing(*_):
        raise ConnectionRefusedError

    monkeypatch.setattr(asyncio, "sleep", noting)
    monkeypatch.setattr(feeder, "connection", refusing)
    targets = [Address("127.0.0.1", port) for port in (1, 2, 3)]
    with contextlib.closing(Spool(tmp_path / "spool", 10**6)) as spool:
        task = asyncio.create_task(Feeder(lambda: Credentials("", None), spool, targets)._forward())
        while len(pauses) < 30:
            await sleep(0)
        task.cancel()
    assert sum(pauses[-3:]) == pytest.approx(5.0)


async def test_a_power_cut_costs_only_what_the_help_says(tmp_path):
    assert feeder.ANSWER_S + 2 * PIECE_S + feeder.SAVE_S < 4
    assert "last 4 s before a power cut" in " ".join(cli.command.help.split())
    async with feeding(Rig(), tmp_path / "spool") as (decoder, _):
        await decoder.hear(10)
        await until((tmp_path / "spool").read_bytes)


async def test_a_restarted_node_counts_as_behind_until_the_spools_that_it_had_are_in(tmp_path):
    async with Rig() as rig:
        async with feeding(rig, tmp_path / "spool") as (decoder, _):
            await decoder.hear(10)
            await until((rig.nodes[0].data_dir / "spools").exists)
            await rig.crash(0)
            await decoder.hear(10)
        entries = len(rig.headers())
        await rig.start()
        await until(lambda: len(rig.headers()) > entries + 5)
        assert all(header.backlog for header in rig.headers()[entries + 1 :])
        async with feeding(rig, tmp_path / "spool") as (decoder, _):
            await decoder.hear(1)
            await until(lambda: not rig.headers()[-1].backlog)
            assert set(rig.serials(1)) == set(range(20))
