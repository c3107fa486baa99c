"""When the checks owe a `lost` to a verdict on a message that was heard at time 0."""

from pathlib import Path

import duckdb
import pytest

_STATEMENTS = duckdb.extract_statements(Path(__file__).with_name("received.sql").read_text())
(_STALE,) = (each for each in _STATEMENTS if "create table stale as" in each.query)


def dues(late=(), next_numbered=100, on_time=range(100), outvoted=False):
    """`late` has when each message with a late verdict was sent, and when it came."""
    db = duckdb.connect()
    db.execute("""
        create table heard (id text, aircraft text default 'a', first_seen double, dated double,
            late bool, outvoted bool default false, seq int);
        create view verdicts as select *, id as bytes, first_seen + 1 as issued from heard;
        create view judged as select * exclude (dated) from heard;
        create view numbered as from verdicts where not late;
        create view exported as select id as bytes, first_seen as server_time from heard;
        create table run as select 100 as ended;
    """)
    rows = [(1, 0, 0, False), (2, next_numbered, next_numbered, False)]
    rows += [(None, sent, came, outvoted) for sent, came in late]
    for number, (seq, *rest) in enumerate(rows):
        db.execute(
            "insert into heard (id, late, seq, dated, first_seen, outvoted) values (?,?,?,?,?,?)",
            [f"v{number}", seq is None, seq, *rest],
        )
    db.execute("create table statuses as select unnest(?) as time, false as delayed", [[*on_time]])
    db.execute(_STALE)
    return [
        due
        for (due,) in db.execute("select due from stale where id = 'v0' order by due").fetchall()
    ]


@pytest.mark.parametrize(
    ("story", "owed"),
    [
        ({}, [12]),
        ({"late": [(5, 6)]}, [17]),
        ({"late": [(-20, 6)]}, [12]),
        ({"late": [(5, 30)]}, [12, 17]),
        ({"late": [(5, 6)], "outvoted": True}, [12]),
        ({"late": [(25, 25)], "on_time": [24], "next_numbered": 27}, [12]),
        ({"late": [(25, 25)], "on_time": [26], "next_numbered": 27}, []),
    ],
    ids=[
        "never heard again",
        "a late message puts it off",
        "one that is older does not",
        "nor one that has yet to come",
        "nor another transmitter's",
        "all is on time before it is heard again",
        "and only after",
    ],
)
def test_a_lost_is_owed_to_each_silence_of_12_s(story, owed):
    assert dues(**story) == owed
