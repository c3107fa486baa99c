"""An operator takes its own past with only its token, and an analyst selects from all of it."""

import csv
import json
import statistics
import time

import pyarrow.parquet as pq
import pytest

from skywatch.client import Client, RefusedError
from tests.cluster.released.make import simulation
from tests.cluster.released.samples import unpack
from tests.support.cluster import WORLD, Cluster, skywatch

pytestmark = pytest.mark.cluster


def write_regions(folder, west, east):
    half = [[[west, -90], [east, -90], [east, 90], [west, 90], [west, -90]]]
    features = [
        {
            "type": "Feature",
            "properties": {"id": name},
            "geometry": {"type": "Polygon", "coordinates": ring},
        }
        for name, ring in (("world", WORLD), ("half", half))
    ]
    operators = folder / "operators.geojson"
    operators.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return operators


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With a release's sample, which has an incident. `half` is added east of most aircraft."""
    folder = unpack("9566138", tmp_path_factory.mktemp("own"))
    skywatch("restore", folder / "backup", "--out", folder / "restored")
    received = json.loads((folder / "received.json").read_text())
    lons = sorted(each["lon"] for each in received["verdicts"] if each["lon"] is not None)
    border = round(lons[len(lons) // 2], 2) + 0.005
    operators = write_regions(folder, border, 180)
    with Cluster.up(folder / "restored", folder / "receivers.csv", operators) as it:
        it.border, it.alerts, it.verdicts = border, received["alerts"], received["verdicts"]
        it.span = {"since": it.verdicts[0]["issued"], "until": it.verdicts[-1]["issued"]}
        yield it


def exported(cluster, folder, *arguments):
    cluster.run("export", *arguments, "--out", folder / "out.parquet")
    return pq.read_table(folder / "out.parquet").to_pylist()


def is_east(row, border):
    return any(row[lon] is not None and row[lon] >= border for lon in ("lon", "true_lon"))


async def test_an_operator_gets_the_region_that_it_had_at_the_time_and_no_more(tmp_path):
    world = *simulation(duration_s=8, aircraft=20), "--out", tmp_path
    skywatch(*world, "--world-only")
    inputs = tmp_path / "receivers.csv", write_regions(tmp_path, -180, 180)
    with Cluster.up(tmp_path / "cluster", *inputs) as it:
        since, every, own = time.time(), {}, {}

        def judged(seed):
            feeds = (f"--feed={address}" for address in it.status()["feed"])
            skywatch(*world, f"--seed={seed}", *feeds)
            return {r["id"]: r for r in exported(it, tmp_path, "verdicts") if r["id"] not in every}

        own |= (new := judged(1))
        every |= new
        border = round(statistics.median(r["lon"] for r in new.values() if r["lon"]), 2) + 0.005
        changing = max(row["issued"] for row in new.values())
        it.run("operators", "add", write_regions(tmp_path, border, 180))
        changed = time.time() + 5
        new = {name: row for name, row in judged(2).items() if row["issued"] > changed}
        until = max(row["issued"] for row in new.values()) + 1e-4
        own |= {name: row for name, row in new.items() if is_east(row, border)}
        client, out = Client(it.status()["api"], it.token("half")), tmp_path / "own.parquet"
        await client.export("verdicts", out, since=since, until=until)
    own = {name: row for name, row in own.items() if is_east(row, -180)}
    rows = [r for r in pq.read_table(out).to_pylist() if not changing < r["issued"] <= changed]
    assert 0 < len(own.keys() & new) < len(new)
    assert len(rows) == len(own) and "receptions" not in rows[0]
    assert all(row.items() <= own[row["id"]].items() for row in rows)


async def test_an_operator_gets_its_verdicts_from_an_earlier_releases_archive(cluster, tmp_path):
    client, out = Client(cluster.status()["api"], cluster.token()), tmp_path / "own.parquet"
    await client.export("verdicts", out, **cluster.span)
    span = (f"--{name}={at}" for name, at in cluster.span.items())
    own = {r["id"]: r for r in exported(cluster, tmp_path, "verdicts", *span) if is_east(r, -180)}
    rows = pq.read_table(out).to_pylist()
    assert 0 < len(rows) == len(own)
    assert all(row.items() <= own[row["id"]].items() for row in rows)


async def test_a_new_operator_gets_nothing_of_its_regions_past(cluster, tmp_path):
    client, out = Client(cluster.status()["api"], cluster.token("half")), tmp_path / "own.parquet"
    await client.export("verdicts", out, **cluster.span)
    assert not pq.read_table(out)
    await client.export("alerts", out, **cluster.span)
    assert not pq.read_table(out)
    incident = cluster.alerts[0]["incident"]
    for wrong, reason in (
        ({"incident": incident}, "no such incident"),
        ({"since": 0, "until": 2e9}, "at most 900 s"),
        (cluster.span | {"bbox": (1, 99, 2, 100)}, "WEST,SOUTH"),
    ):
        with pytest.raises(RefusedError, match=reason):
            await client.export("verdicts", tmp_path / "refused.csv", **wrong)
    assert not [*tmp_path.glob("refused*")]


async def test_an_operator_gets_an_incidents_alerts_as_they_were_sent(cluster, tmp_path):
    client, incident = (
        Client(cluster.status()["api"], cluster.token()),
        cluster.alerts[0]["incident"],
    )
    await client.export("alerts", tmp_path / "own.csv", incident=incident)
    with (tmp_path / "own.csv").open() as file:
        rows = [(int(row["seq"]), row["verdict_id"]) for row in csv.DictReader(file)]
    sent = [(a["seq"], a["verdict_id"]) for a in cluster.alerts if a["incident"] == incident]
    assert rows[: len(sent)] == sent
    await client.export("tracks", tmp_path / "tracks.csv", incident=incident)
    assert (tmp_path / "tracks.csv").read_text().startswith('"aircraft"')


def test_an_incident_has_its_verdicts_and_their_receptions(cluster, tmp_path):
    incident, every = cluster.alerts[0]["incident"], exported(cluster, tmp_path, "verdicts")
    verdicts = exported(cluster, tmp_path, "verdicts", "--incident", incident)
    assert {row["aircraft"] for row in verdicts} == {incident[:6]}
    within = [row for row in every if row["incident"] == incident]
    assert within and all(row in verdicts for row in within)
    heard = exported(cluster, tmp_path, "receptions", "--incident", incident)
    assert {row["frame"][1:4].hex() for row in heard} == {incident[:6]}
    assert {each for row in within for each in row["receptions"]} <= {row["id"] for row in heard}


def test_a_box_has_the_receptions_of_the_verdicts_in_it(cluster, tmp_path):
    box = f"--bbox={cluster.border},-90,180,90"
    verdicts = exported(cluster, tmp_path, "verdicts", box)
    assert verdicts and all(is_east(row, cluster.border) for row in verdicts)
    ids = {row["id"] for row in exported(cluster, tmp_path, "receptions", box)}
    assert {each for row in verdicts for each in row["receptions"]} <= ids
    assert len(ids) < len(exported(cluster, tmp_path, "receptions"))
