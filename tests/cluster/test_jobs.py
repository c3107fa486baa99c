"""An airline, an investigator and an analyst each do their work on one attack's records."""

import asyncio
import json
from dataclasses import replace

import duckdb
import pyarrow.parquet as pq
import pytest
import shapely

from skywatch.client import Client, RefusedError
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import Jamming
from skywatch.testbed.simulator.simulation import Simulation
from skywatch.testbed.storage.servers import free_ports
from tests.cluster.live import SMALL, Run
from tests.live.airspace.skies import feature, written
from tests.support.cluster import Cluster, skywatch, wait_until, write_operators

pytestmark = pytest.mark.cluster

MIXED = Jamming(aircraft=16, no_fix=0.5, dropout=0, after_s=10, lasts_s=25)
WORLD = replace(SMALL, duration_s=50, attacks=(), jamming=MIXED, twins=0)
PREFIXES = tuple(f"SIM{digit}" for digit in "01234")


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """With `air`, what an airline was sent. A gateway and a scorer die midway."""
    folder, simulation = tmp_path_factory.mktemp("jobs"), Simulation(WORLD)
    write_world(folder, simulation)
    operators = write_operators(folder / "operators.geojson", ["world"])
    with Cluster.up(folder / "cluster", folder / "receivers.csv", operators) as cluster:
        cluster.run(
            "operators", "add", written(folder, feature(None, id="air", callsign_prefixes=PREFIXES))
        )
        firs = written(folder, feature(shapely.box(-20, 30, 40, 70), id="EDMM"))
        cluster.run("airspace", "add", firs, "--kind", "fir")
        run, api = Run(cluster, simulation), cluster.status()["api"]
        run.clients = {name: Client(api, cluster.token(name)) for name in ("world", "air")}
        run.air = Run(cluster, None)

        def disturb():
            run.wait_for_second(28)
            cluster.kill("gateway-0", "scorer-0a")

        async def play():
            following = [
                asyncio.create_task(read(run.clients["air"]))
                for read in (run.air._verdicts, run.air._alerts)
            ]
            await run._until(lambda: run.air.complete_through)
            await run.play(disturb)
            await run._until(lambda: run.air.complete_through > run.complete_through)
            for task in following:
                task.cancel()

        asyncio.run(play())
        cluster.wait_ready()
        yield run


def is_airs(row):
    return (row["callsign"] or "").startswith(PREFIXES)


async def the_event(client):
    events = (await client.request("GET", "/v1/area-events?since=0"))["area_events"]
    return max(
        (each for each in events if not each["merged_into"]), key=lambda e: e["aircraft_count"]
    )


def test_an_airline_is_sent_all_of_its_own_aircraft_and_no_other(run):
    firsts = {(v["aircraft"], v["seq"]) for v in run.verdicts if not v["revision"] and is_airs(v)}
    owed = {each["id"] for each in run.verdicts if (each["aircraft"], each["seq"]) in firsts}
    assert 500 < len(owed) < len(run.verdicts) - 500
    assert sorted(each["id"] for each in run.air.verdicts) == sorted(owed)
    named = {each["incident"] for each in run.air.verdicts} - {None}
    assert named and {each["incident"] for each in run.air.alerts} == named


async def test_an_event_names_its_fir_and_is_exported_and_played_back(run, tmp_path):
    world, air = run.clients.values()
    event = await the_event(world)
    assert [each["id"] for each in event["airspace"]] == ["EDMM"]

    async def exported(client, kind):
        await client.export(kind, tmp_path / "out.parquet", area_event=event["area_event"])
        return pq.read_table(tmp_path / "out.parquet").to_pylist()

    spells = await exported(world, "spells")
    told = await world.spells(area_event=event["area_event"])
    assert len({each["aircraft"] for each in spells}) >= 10
    assert {(s["aircraft"], s["since"]) for s in spells} >= {
        (s["aircraft"], s["since"]) for s in told
    }
    tracks = await exported(air, "tracks")
    assert tracks and all(map(is_airs, tracks))
    cells = await exported(world, "coverage")
    assert (
        sum(each["clean"] for each in cells) > 500 and sum(each["suspect"] for each in cells) > 50
    )
    with pytest.raises(RefusedError, match="no such area event"):
        await air.export("tracks", tmp_path / "none.csv", area_event="area-000001-1")

    since = event["spoofed_from"]
    for client, points in (world, run.points), (air, [*filter(is_airs, run.points)]):
        answer = await client.request("GET", f"/v1/playback/tracks?since={since}")
        assert sorted(answer["rows"], key=str) == sorted(points, key=str)
    rows = (await world.request("GET", f"/v1/playback/verdicts?since={since}"))["rows"]
    then = [v for v in run.verdicts if since <= v["issued"] < since + 30 and not v["outvoted"]]
    assert {each["aircraft"] for each in rows} == {each["aircraft"] for each in then}
    sent = {(each["aircraft"], each["seq"], each["verdict"], each["lat"]) for each in then}
    assert {(each["aircraft"], each["seq"], each["verdict"], each["lat"]) for each in rows} <= sent


def test_a_rescore_finds_the_same_incidents_and_lists_the_verdicts_that_differ(run, tmp_path):
    start = run.simulation.start
    said = run.cluster.run(
        "rescore", f"--since={start}", f"--until={start + 50}", "--out", tmp_path
    )
    changed = pq.read_table(tmp_path / "changed_verdicts.parquet").to_pylist()
    assert json.loads((tmp_path / "changed_incidents.json").read_text()) == []
    assert f"{len(changed):,} verdicts and 0 incidents changed" in said.stdout
    stored = {each["id"]: each["verdict"] for each in run.verdicts + run.late}
    assert all(
        stored.get(each["stored_id"]) == each["stored"] != each["rescored"] for each in changed
    )
    assert len(changed) < 0.15 * len(run.verdicts)
    assert pq.read_table(tmp_path / "spells.parquet")["effect"].to_pylist().count("no_fix") >= 4
    nothing = run.cluster.run(
        "rescore", "--since=1e9", "--until=1000000060", "--out", tmp_path / "none", check=False
    )
    assert nothing.returncode == 1 and "no reception of that time" in nothing.stderr


def test_one_command_gives_views_of_the_archive(run):
    def archived():
        made = skywatch("views", run.cluster.folder, check=False)
        return made.returncode == 0 and made.stdout

    (database := duckdb.connect()).sql(wait_until(archived, 150))
    stored = dict(database.sql("select id, verdict from verdicts").fetchall())
    assert stored and stored.items() <= {(v["id"], v["verdict"]) for v in run.verdicts + run.late}
    assert database.sql("select count(*) from receptions where frame is null").fetchall() == [(0,)]


def test_an_administrator_lists_the_addresses_that_are_paged(run):
    url = f"http://127.0.0.1:{free_ports(1)[0]}/hook"
    run.cluster.run("webhooks", "add", "air", url, "--format", "slack")
    assert run.cluster.run("webhooks", "list").stdout.split()[4:7] == ["air", url, "slack"]
    run.cluster.run("webhooks", "remove", "air", url)
    assert url not in run.cluster.run("webhooks", "list").stdout
