"""Whatever happens to a gateway's index, it gives the right answers or is found to be damaged."""

import contextlib
import random
import shutil
import sqlite3

import pytest

from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.gateway import index
from skywatch.live.gateway.checked_tables import Damaged
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import FILE, AlertTables
from skywatch.live.gateway.searches import Search, Window
from skywatch.storage.log import Entry
from tests.live.delivery.outcomes import BEGAN, WEST, change
from tests.live.gateway.rig import until
from tests.live.gateway.test_streams import open_incidents
from tests.support.damage import DAMAGES

INCIDENTS, EVENT = 12, "area-000001-1"


def entries():
    for n in range(1, INCIDENTS + 1):
        told = [change(n, state, WEST, at=(51, 5)) for state in ("opened", "updated", "closed")]
        sent = [Delivery(Alert.of(c, EVENT), {"west": 3 * n - 2 + i}) for i, c in enumerate(told)]
        place = {"struck_lat": 50.0, "struck_lon": 5.0, "struck_radius_km": 9.0}
        times = {"issued": 1.0, "spoofed_from": 1.0, "spoofed_until": 1.0}
        event = AreaEvent(area_event=EVENT, state="opened", incident_count=n, **place, **times)
        notices = [Notice(event, {"west": n})]
        yield Entry(n, encode_step(Step(float(n), Position(0, [0]), sent, {}, None, notices)), 0)


def answers(tables):
    return (
        tables.progress(),
        tables.after("west", 0, 500),
        [tables.incident("west", f"{n:06x}-{BEGAN}") for n in range(1, INCIDENTS + 1)],
        [tables.incidents("west", s) for s in (Search(), Search(aircraft="000002"))],
        tables.incidents("west", Search(area_event=EVENT)),
        tables.events("west", Window()),
        tables.events("west", Window(since=99)),
    )


@pytest.fixture
def filled(tmp_path):
    with contextlib.closing(AlertTables(str(tmp_path / FILE))) as tables:
        tables.add([*entries()])
        return tmp_path / FILE, answers(tables)


def test_no_flipped_bit_passes_the_audit_and_changes_an_answer(filled):
    path, right = filled
    sound, rng, found = path.read_bytes(), random.Random(0), 0
    for place in rng.sample([place for place, byte in enumerate(sound) if byte], 600):
        harmed = bytearray(sound)
        harmed[place] ^= 1 << rng.randrange(8)
        path.write_bytes(harmed)
        try:
            with contextlib.closing(AlertTables(str(path))) as tables:
                tables.audit()
                assert answers(tables) == right, place
        except index._DAMAGE:
            found += 1
    assert found > 500


@pytest.mark.parametrize(
    "table", ["alerts", "incidents", "sent", "labels", "events", "noticed", "spans"]
)
def test_the_audit_misses_no_lost_row(filled, table):
    with contextlib.closing(sqlite3.connect(filled[0])) as db, db:
        db.execute(f"DELETE FROM {table} WHERE crc = (SELECT max(crc) FROM {table})")
    with contextlib.closing(AlertTables(str(filled[0]))) as tables, pytest.raises(Damaged):
        tables.audit()


@pytest.mark.parametrize(
    "harm",
    [
        "UPDATE alerts SET alert = (SELECT alert FROM alerts WHERE id = 4) WHERE id = 1",
        "UPDATE sent SET alert = 2 WHERE seq = 1",
        "DELETE FROM sent WHERE seq = 1",
        "DELETE FROM sent",
    ],
)
async def test_damage_after_the_audit_changes_no_alert(rig, harm):
    gateway = await rig.gateway()
    await open_incidents(rig, 1, 2)
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west") == 4)
    kept = gateway.app[index.INDEX]
    right = await kept.ask(lambda tables: tables.after("west", 0, 9))
    await kept.ask(lambda tables: tables._db.executescript(harm))
    assert await kept.after("west", 0) == right
    assert await kept.ask(lambda tables: tables.after("west", 0, 9)) == right


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("suffix", ["", "-wal"])
async def test_an_index_that_a_crash_left_is_mended_whatever_became_of_its_files(
    rig, tmp_path, damage, suffix
):
    alerts = (await rig.gateway()).app[GATEWAY].alerts
    await open_incidents(rig, 1, 2)
    await until(lambda: alerts.last_seq("west") == 4)
    running, left = tmp_path / "running", tmp_path / "left"
    running.mkdir()

    async def stories(folder, then=lambda _: None):
        kept = index.Index(alerts, folder)
        rig.create_task(kept.run())
        found = await kept.ask(lambda tables: tables.incidents("west", Search()))
        await kept.ask(then)
        return found

    right = await stories(running, lambda _: shutil.copytree(running, left))
    damage(left / f"{FILE}{suffix}")
    (left / "history-1.sqlite").touch()
    assert await stories(left) == right
    assert not (left / "history-1.sqlite").exists()


@pytest.mark.parametrize(
    "harm",
    [
        "labels SET label = '000082' WHERE label = '000002'",
        "sent SET operator = 'wesu' WHERE seq = 36",
        "noticed SET operator = 'wesu'",
        "spans SET kind = 'evenu'",
        "events SET event = 'arec'",
    ],
)
def test_a_key_that_is_damaged_after_the_audit_hides_no_row(filled, harm):
    with contextlib.closing(AlertTables(str(filled[0]))) as tables:
        tables.audit()
        tables._db.execute(f"UPDATE {harm}")
        with pytest.raises(Damaged):
            answers(tables)
