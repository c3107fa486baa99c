import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from skywatch.formats.alerts import Alert
from skywatch.history.archive.selection import Period
from skywatch.offline.comparing import COLUMNS, changed_incidents, changed_verdicts
from tests.live.delivery.outcomes import WEST, change


def saved(path, *rows):
    """Each row is a frame, a time, a seq, a revision and a verdict."""
    named = [dict(zip(COLUMNS, (f"{r[0]}-{r[2]}-{r[3]}", "00000a", *r), strict=True)) for r in rows]
    pq.write_table(pa.Table.from_pylist(named), path)
    return path


def test_each_message_is_compared_once_by_its_last_verdict(tmp_path):
    stored = saved(
        tmp_path / "stored",
        ("same", 59.9, 1, 0, "clean"),
        ("revised", 10.0, 2, 0, "insufficient_coverage"),
        ("revised", 10.0, 2, 1, "clean"),
        ("frozen", 20.0, 3, 0, "clean"),
        ("frozen", 20.5, 4, 0, "clean"),
        ("gone", 70.0, 5, 0, "clean"),
        ("late", 80.0, None, 0, "insufficient_coverage"),
        ("outside", 200.0, 6, 0, "clean"),
    )
    rescored = saved(
        tmp_path / "rescored",
        ("same", 60.2, 11, 0, "clean"),
        ("revised", 10.1, 12, 0, "clean"),
        ("frozen", 20.1, 13, 0, "clean"),
        ("frozen", 20.6, 14, 0, "suspect"),
        ("late", 80.0, 15, 0, "clean"),
        ("new", 90.0, 16, 0, "clean"),
    )
    found = pa.concat_tables(changed_verdicts(stored, [rescored], Period(0, 190))).to_pylist()
    assert [(each["frame"], each["stored"], each["rescored"]) for each in found] == [
        ("frozen", "clean", "suspect"),
        ("gone", "clean", None),
        ("late", "insufficient_coverage", "clean"),
        ("new", None, "clean"),
    ]


def test_an_incident_has_changed_if_the_other_run_has_none_for_its_aircraft_then():
    def alert(aircraft, since):
        opened = change(aircraft, "opened", WEST, began=since, issued=since)
        return Alert.of(replace(opened, spoofed_from=since, spoofed_until=since + 20), None)

    stored = [alert(1, 100), alert(2, 100), alert(3, 5000)]
    found = changed_incidents(stored, [alert(1, 103), alert(2, 500)], Period(0, 1000))
    assert [(it["change"], it["incident"]) for it in found] == [
        ("gone", "000002-100"),
        ("new", "000002-500"),
    ]
