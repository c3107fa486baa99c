"""What earlier releases stored still opens whole: their backups, and a stopped cluster's folder."""

import asyncio
import contextlib
import json
from collections import Counter
from itertools import chain
from operator import itemgetter
from types import SimpleNamespace

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from skywatch.client import Client
from skywatch.cluster.access import commit, current_registry
from skywatch.cluster.config import load_config
from skywatch.cluster.registry import Change, Settings
from skywatch.history.archive.manifest import decode_manifest
from tests.cluster.released.samples import move_to_free_ports, unpack
from tests.support.cluster import READY_S, Cluster, skywatch, wait_until
from tests.support.releases import RELEASES, python_of

pytestmark = pytest.mark.cluster
SAMPLES = [f"{release}-{form}" for release in RELEASES for form in ("backup", "cluster")]


@pytest.fixture(scope="module", params=["e740dd0-backup", *SAMPLES])
def old(request, tmp_path_factory):
    release, form = request.param.split("-")
    folder = unpack(release, tmp_path_factory.mktemp("released"))
    if form == "backup":
        home, export = folder / "restored", folder / "receptions.parquet"
        skywatch("restore", folder / "backup", "--out", home)
    else:
        home, export = folder / "cluster", folder / "cluster.parquet"
        move_to_free_ports(home)
    inputs = folder / "receivers.csv", folder / "operators.geojson"
    with Cluster.up(home, *inputs) as cluster:
        received = json.loads((folder / "received.json").read_text())
        yield SimpleNamespace(
            release=release, cluster=cluster, export=export, inputs=inputs, **received
        )


@pytest.fixture
def old_pythons():
    """The options that name every release's Python."""
    return [f"--old-python={python_of(release)}" for release in RELEASES]


def exported(cluster, what, folder):
    cluster.run("export", what, "--out", folder / f"{what}.parquet")
    return pq.read_table(folder / f"{what}.parquet")


def same_in_their_fields(now, then):
    """Later releases add fields."""
    assert then
    return [{name: new[name] for name in was} for new, was in zip(now, then, strict=True)] == then


def check_receptions(old, cluster, folder):
    """The old export has a frame twice if its receiver reported it twice.

    Today's has it once, unless the old engine named both.
    """
    now = exported(cluster, "receptions", folder).to_pylist()
    then = {row["id"]: row for row in pq.read_table(old.export).to_pylist()}
    assert same_in_their_fields(now, [then[row["id"]] for row in now])
    reception = itemgetter("receiver", "clock", "frame")
    assert set(map(reception, now)) == set(map(reception, then.values()))
    lists = exported(cluster, "verdicts", folder)["receptions"].to_pylist()
    named, counts = set(chain(*lists)), Counter(map(reception, now))
    assert {row["id"] for row in now if counts[reception(row)] > 1} <= named
    assert named <= {row["id"] for row in now}


def check_verdicts(old, rows):
    by_id = {row["id"]: row for row in rows}
    assert same_in_their_fields([by_id[verdict["id"]] for verdict in old.verdicts], old.verdicts)


async def alerts(old, count, after):
    stream = Client(old.cluster.status()["api"], old.token).alerts(after=after)
    async with asyncio.timeout(60), contextlib.aclosing(stream):
        return [await anext(stream) for _ in range(count)]


def test_its_receptions_and_verdicts_are_exported(old, tmp_path):
    check_receptions(old, old.cluster, tmp_path)
    check_verdicts(old, exported(old.cluster, "verdicts", tmp_path).to_pylist())


def test_its_alerts_are_exported(old, tmp_path):
    rows = exported(old.cluster, "alerts", tmp_path).to_pylist()[: len(old.alerts)]
    assert same_in_their_fields([row | {"seq": n} for n, row in enumerate(rows, 1)], old.alerts)
    assert all(row["operators"] == ["world"] for row in rows)
    old.cluster.run("export", "area-events", "--out", tmp_path / "events.csv")
    assert (tmp_path / "events.csv").read_text().startswith('"area_event","state","issued"')


def test_its_alerts_are_archived_too(old):
    pattern = "data/archiver-a/segments/*/*/alerts-*.parquet"
    files = wait_until(lambda: sorted(old.cluster.folder.glob(pattern)))
    rows = [row for path in files for row in pq.read_table(path).to_pylist()][: len(old.alerts)]
    assert same_in_their_fields([row | {"seq": n} for n, row in enumerate(rows, 1)], old.alerts)


def test_its_verdicts_replay_through_its_own_engine(old, old_pythons):
    ids = [verdict["id"] for verdict in old.verdicts]
    replayed = old.cluster.run("replay", *old_pythons, *ids).stdout
    check_verdicts(old, map(json.loads, replayed.splitlines()))
    sampled = old.cluster.run("replay", *old_pythons, "--sample", 200).stdout
    assert len(sampled.splitlines()) >= min(len(ids), 200)


def test_without_that_engine_replay_says_what_it_needs(old):
    refused = old.cluster.run("replay", old.verdicts[0]["id"], check=False)
    assert refused.returncode == 1 and "--old-python" in refused.stderr and not refused.stdout
    sampled = old.cluster.run("replay", "--sample", 200, check=False)
    assert "left out" in sampled.stderr and "differs" not in sampled.stderr
    assert f'"model":"{old.verdicts[0]["model"][:3]}' not in sampled.stdout


async def test_its_token_gets_its_alerts(old):
    assert same_in_their_fields(await alerts(old, len(old.alerts), after=0), old.alerts)


async def test_alerts_go_on_after_what_was_acknowledged(old):
    (alert,) = await alerts(old, 1, after=None)
    if len(old.alerts) > old.acknowledged:
        assert alert["seq"] == old.acknowledged + 1
    else:  # this one is today's, as the aircraft is long unheard, and so follows a restore's leap
        registry = await asyncio.to_thread(current_registry, load_config(old.cluster.folder))
        is_restored = old.cluster.folder.name == "restored"
        assert alert["seq"] == (registry.seq_floor if is_restored else old.acknowledged) + 1
        assert (alert["incident"], alert["state"]) == (old.alerts[0]["incident"], "closed")


async def test_its_marks_are_kept(old):
    if not hasattr(old, "marking"):
        pytest.skip("this sample has no marks")
    client = Client(old.cluster.status()["api"], old.token)
    found = await client.request("GET", f"/v1/incidents/{old.marking['incidents'][0]}")
    assert found["mark"] == old.marking["mark"]


def test_a_backup_of_both_formats_restores_and_then_thins(old, old_pythons, tmp_path):
    if (old.release, old.cluster.folder.name) != ("cb68ade", "cluster"):
        pytest.skip("once is enough")
    old.cluster.run("backup", "--out", tmp_path / "backup", "--no-encrypt")
    paths = (tmp_path / "backup").glob("archive/segments/*/*/manifest.json")
    assert {decode_manifest(path.read_bytes()).format for path in paths} == {
        "archive/1",
        "archive/3",
    }
    skywatch("restore", tmp_path / "backup", "--out", tmp_path / "new")
    with Cluster.up(tmp_path / "new", *old.inputs) as cluster:
        check_receptions(old, cluster, tmp_path)
        keep_nothing(cluster)
        manifests = sorted((tmp_path / "new").glob("data/*/segments/*/*-*/manifest.json"))
        assert len(manifests) == 3 * 4
        # The fourth has the model that the newest checkpoint goes on from.
        wait_until(lambda: [*map(is_thinned, manifests)] == [True, True, True, False] * 3)
        assert 0 < len(exported(cluster, "receptions", tmp_path)) < len(pq.read_table(old.export))
        suspect = [verdict["id"] for verdict in old.verdicts if verdict["incident"]]
        replayed = cluster.run("replay", *old_pythons, *suspect).stdout
        assert len(replayed.splitlines()) == len(suspect) > 100
        assert not any(map(is_thinned, manifests[3::4]))
        missing = cluster.run("replay", "abcdef-1-0-1799150000", check=False)
        assert "The retention has deleted" in missing.stderr


@pytest.mark.parametrize("release", RELEASES)
async def test_its_verdict_stream_goes_on_from_an_old_event_id(release, tmp_path):
    """With no archivers, since they would trim the verdicts: the sample is over an hour old."""
    home = unpack(release, tmp_path) / "cluster"
    move_to_free_ports(home)
    config = load_config(home)
    nodes = [node for node in config.layout.nodes if node.role != "archiver"]
    replace(config, layout=replace(config.layout, nodes=nodes)).save()
    old = SimpleNamespace(**json.loads((tmp_path / "received.json").read_text()))
    due, found = old.verdicts[old.verdict_cursor["after"] :], []
    inputs = (
        "--receivers",
        tmp_path / "receivers.csv",
        "--operators",
        tmp_path / "operators.geojson",
    )
    with Cluster(home, "up", *inputs) as cluster:
        lacking = [], ["more nodes are to be placed"]  # a cluster of 0.6 misses its archivers
        wait_until(lambda: cluster.status()["problems"] in lacking, READY_S)
        stream = Client(cluster.status()["api"], old.token).verdicts(old.verdict_cursor["id"])
        async with asyncio.timeout(60), contextlib.aclosing(stream):
            while len(found) < len(due):
                event = await anext(stream)
                found += event.data if event.kind == "verdicts" else []
    assert same_in_their_fields(found[: len(due)], due)


@pytest.mark.parametrize("release", RELEASES)
def test_its_saved_model_and_its_export_are_scored(release, tmp_path):
    unpack(release, tmp_path)
    inputs = "--receivers", tmp_path / "receivers.csv", "--model", tmp_path / "model"
    skywatch("score", tmp_path / "cluster.parquet", *inputs, "--out", tmp_path / "out")
    then = json.loads((tmp_path / "received.json").read_text())["alerts"]
    now = pq.read_table(tmp_path / "out/alerts.parquet")["aircraft"].to_pylist()
    assert set(now) == {alert["aircraft"] for alert in then}


def keep_nothing(cluster):
    """The command takes whole days, and the sample may not be that old by this machine's clock."""
    commit(load_config(cluster.folder), lambda _: Change(settings=Settings(retention_days=-9999)))


def is_thinned(path):
    with contextlib.suppress(FileNotFoundError):  # while it is being replaced
        return decode_manifest(path.read_bytes()).thinned
    return False
