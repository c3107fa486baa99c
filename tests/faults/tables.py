"""Opens a run's record as DuckDB tables, which the .sql files describe."""

import json
import math
from pathlib import Path

import duckdb
import msgspec
import pyarrow.parquet as pq
from shapely.geometry import shape

from tests.faults.record import FLOOD, FLOOD_ADDRESSES, Replay, read_faults

_VERDICT = """struct(
    id text, aircraft text, seq bigint, after_seq bigint, revision int, verdict text,
    resolution_km double, frame text, "time" double, issued double, lat double, lon double,
    model text, receptions bigint[], incident text, true_lat double, true_lon double,
    true_radius_km double, outvoted bool, basis text
)"""
_DELIVERIES = f"""
    select client, event * 1000000 + place as turn, received, v.id, v.aircraft, v.seq, v.revision,
        v.after_seq, parse_filename(filename) like 'late-%' as late,
        v.verdict, v.resolution_km, v.time as dated, v.issued, v.lat, v.lon, v.model, v.incident,
        v.true_lat as put_lat, v.true_lon as put_lon, v.outvoted is true as outvoted,
        v.basis, v.receptions, hash(unhex(v.frame)) as bytes, content_of(v) as content,
        slice_of(unhex(v.aircraft)) as slice
    from (
        select * exclude (data), unnest(data) as v, generate_subscripts(data, 1) as place
        from read_json(['verdicts-*.jsonl.zst', 'late-*.jsonl.zst'], filename = true, columns = {{
            client: 'text', event: 'bigint', received: 'double', data: '{_VERDICT}[]'
        }}, format = 'newline_delimited', maximum_object_size = 100000000)
    )
"""
_SLICE_RECEPTIONS = 40_000_000
_FEWEST_SLICES = 2  # so that short runs and planted bugs try what a long run relies on


def open_record(folder):
    """With the tables that are kept whole. `each_slice` adds the rest."""
    db = _connect(folder)
    _add_regions(db, folder)
    _add_replays(db, folder)
    db.execute("create table memory (time double, pid int, node text[], mib int)")
    if (folder / "memory.jsonl").exists():
        db.execute("insert into memory by name from read_json('memory.jsonl')")
    db.execute("create table resumed (time double, first_s double, ok_s double)")
    if (folder / "resumed.jsonl").exists():
        db.execute("insert into resumed by name from read_json('resumed.jsonl')")
    db.execute("create table archived (node text, saved double, id bigint)")
    if (folder / "archived.parquet").exists():
        db.execute("insert into archived from 'archived.parquet'")
    add_tables(db, "whole")
    return db


def each_slice(db):
    """Half an hour of peak does not fit in memory, so this has some of the aircraft at a time."""
    for number in range(db.execute("select getvariable('slices')").fetchall()[0][0]):
        db.execute("set variable slice = ?", [number])
        db.execute("create schema slice; set search_path = 'slice,main'")
        for part in ("fed", "messages", "received"):
            add_tables(db, part)
        yield
        db.execute("reset search_path; drop schema slice cascade")


def add_tables(db, part):
    db.execute(Path(__file__).with_name(f"{part}.sql").read_text())


def verdicts_after_faults(folder):
    """For each fault, ids of the first verdicts after its harm and its repair."""
    query = """
        with moments as (select name, began, unnest([began + 2, ended + 2]) as moment from faults),
        seconds as (select *, floor(moment) + unnest(range(11)) as second from moments),
        firsts as (
            select name, began, min_by(id, issued, 3) as ids
            from seconds join deliveries on second = floor(issued)
            where issued between moment and moment + 10
            group by name, began, moment, verdict = 'suspect', late
        )
        select name, list_distinct(flatten(list(ids))) from firsts group by name, began
    """
    return _connect(folder).execute(query).fetchall()


def _connect(folder):
    (scratch := folder / "scratch").mkdir(exist_ok=True)
    db = duckdb.connect(config={"temp_directory": str(scratch / "spill")})
    db.execute("set file_search_path = ?", [str(folder)])
    db.execute("set preserve_insertion_order = false; set enable_progress_bar = false")
    sent = sum(pq.read_metadata(path).num_rows for path in folder.glob("sent-*.parquet"))
    slices = max(math.ceil(sent / _SLICE_RECEPTIONS), _FEWEST_SLICES)
    db.execute(f"""
        set variable flood = '{FLOOD}';
        set variable slices = {slices};
        set variable slice = 0;
        create macro slice_of(key) as hash(key) % {slices};
        -- The first release had no `outvoted`, which means the same as false.
        -- Engines 1 to 3 had no `basis`, which later gateways add to their verdicts.
        create macro content_of(v) as hash(struct_update(v, outvoted := v.outvoted is true,
            basis := if(regexp_matches(v.model, '^e[123]-'), null, v.basis)));
        create macro mine(key) as slice_of(key) = getvariable('slice');
    """)
    _add_deliveries(db, scratch / f"deliveries-in-{slices}")
    _add_faults(db, read_faults(folder / "faults.jsonl"))
    return db


def _add_deliveries(db, parsed):
    """Each verdict that each client got. The JSON is parsed only once."""
    quoted = str(parsed).replace("'", "''")
    if not parsed.exists():
        options = "format parquet, compression zstd, partition_by slice, overwrite"
        db.execute(f"copy ({_DELIVERIES}) to '{quoted}.part' ({options})")
        Path(f"{parsed}.part").rename(parsed)
    db.execute(f"create view deliveries as from '{quoted}/*/*.parquet'")


def _add_faults(db, faults):
    columns = {"name": "text", "began": "double", "ended": "double", "ready": "double"}
    columns |= dict.fromkeys(("hushed", "cut_off", "sick"), "text[]")
    flags = "harmless", "several", "datacenter", "ingest_only", "called_ready", "recovered"
    columns |= dict.fromkeys(flags, "bool")
    rows = [[getattr(fault, name) for name in columns] for fault in faults]
    _table(db, f"faults ({', '.join(map(' '.join, columns.items()))})", rows)
    absences = [each for fault in faults for each in fault.absent]
    _table(db, "absences (began double, ended double)", absences)
    crashes = [(*crash, f.ended) for f in faults for crash in f.crashed]
    _table(db, "crashes (address text, time double, repaired double)", crashes)
    outages = [(*f.outage, f.mute) for f in faults if f.outage]
    _table(db, "outages (began double, ended double, mute bool)", outages)
    flooded = FLOOD_ADDRESSES if any(f.name == FLOOD for f in faults) else ()
    _table(db, "flooded (aircraft text)", [(f"{address:06x}",) for address in flooded])


def _add_regions(db, folder):
    """The simulator's regions are boxes."""
    features = json.loads((folder / "operators.geojson").read_text())["features"][:-1]
    rows = [(each["properties"]["id"], *shape(each["geometry"]).bounds) for each in features]
    _table(db, "regions (id text, west double, south double, east double, north double)", rows)


def _add_replays(db, folder):
    replays = msgspec.json.decode((folder / "replay.json").read_bytes(), type=list[Replay])
    rows = [(r.what, r.asked, len(r.verdicts), r.code, r.errors) for r in replays]
    _table(db, "replays (what text, asked int, given int, code int, errors text)", rows)
    lines = [(bytes(each).decode(),) for replay in replays for each in replay.verdicts]
    _table(db, "replayed_lines (line json)", lines)
    db.execute(f"""
        create view replayed as
        select from_json(line, to_json('{_VERDICT}')) as v from replayed_lines
    """)


def _table(db, definition, rows):
    db.execute(f"create table {definition}")
    if rows:
        marks = ", ".join("?" * len(rows[0]))
        db.executemany(f"insert into {definition.split()[0]} values ({marks})", rows)
