import numpy as np

from skywatch.testbed.bench.plan import LATE, frame_keys, message_keys
from skywatch.testbed.bench.waits import attack_waits, verdict_waits


def columns(names, *rows):
    return dict(zip(names.split(), map(np.array, zip(*rows, strict=True)), strict=True))


SENT = columns(
    "key time aircraft timed",
    (1, 10.0, 7, True),
    (2, 10.5, 7, True),  # its verdict never comes
    (3, 11.0, 7, True),  # its only copy comes after the next message is judged
    (4, 11.5, 7, True),
    (5, 12.0, 7, True),  # unheard
    (6, 10.0, 8, True),  # the same bytes twice
    (6, 10.5, 8, True),
)
COPIES = columns(
    "key written machines",
    *((1, 10.3, 1), (1, 10.1, 4), (2, 10.6, 2), (3, 13.5, 1), (4, 11.6, 1), (6, 10.1, 1)),
)
COPIES["machines"] = COPIES["machines"].astype(np.uint64)
VERDICTS = columns(
    "operator key aircraft seq revision issued arrived verdict",
    (0, 1, 7, 1, 0, 10.2, 10.25, "clean"),
    (1, 1, 7, 1, 0, 10.2, 10.5, "clean"),  # to a second operator
    (0, 1, 7, 1, 1, 12.0, 12.0, "suspect"),
    (0, 4, 7, 2, 0, 11.7, 11.75, "suspect"),
    (0, 3, 7, LATE, 0, 13.6, 13.75, "insufficient_coverage"),
    (0, 1, 7, 90, 0, 70.0, 70.1, "insufficient_coverage"),  # a copy that came a minute late
)


def test_a_wait_runs_from_transmission_to_the_last_operator_and_a_missing_one_is_infinite():
    waits = verdict_waits(SENT, COPIES, VERDICTS)
    assert waits.time.tolist() == [10.0, 10.5, 11.0, 11.5]
    assert waits.wait_s.tolist() == [0.5, np.inf, 2.75, 0.25]
    assert waits.late.tolist() == waits.slow_feed.tolist() == [False, False, True, False]
    assert waits.verdict.tolist() == ["clean", "", "insufficient_coverage", "suspect"]
    assert waits.twice.tolist() == [True, False, False, False]
    assert waits.machines.tolist() == [5, 2, 1, 1]


def test_an_alert_is_timed_from_the_first_false_message_that_was_heard():
    sent = columns(
        "key time aircraft episode error_m",
        *((1, 9.0, 7, 0, 500), (2, 9.5, 7, 0, 800), (3, 10.0, 7, 0, 900), (4, 20.0, 7, 0, 900)),
        *((5, 10.0, 8, 1, 900), (6, 20.0, 8, 1, 900)),  # alerted only when it jumped back
        (7, 10.0, 9, 2, 900),  # one receiver hears it
    )
    copies = columns("key count", (1, 2), (3, 1), (4, 1), (4, 1), (5, 3), (6, 3), (7, 1))
    alerts = columns(
        "aircraft state arrived",
        *(("000007", "opened", 12.5), ("000007", "opened", 18.0), ("000008", "opened", 21.0)),
    )
    verdicts = columns(
        "aircraft verdict arrived", (7, "clean", 10.5), (7, "suspect", 11.5), (7, "suspect", 21.0)
    )
    attacks = attack_waits(sent, copies, verdicts, alerts)
    assert (attacks.onset.tolist(), attacks.wait_s.tolist()) == ([10.0, 10.0], [2.5, np.inf])
    assert (attacks.aircraft.tolist(), attacks.hearers.tolist()) == ([7, 8], [1.5, 3.0])
    assert attacks.suspect_s.tolist() == [1.5, np.inf]


def test_a_frame_has_the_key_of_its_message():
    frame = np.frombuffer(bytes.fromhex("8d40621d58c382d690c8ac2863a7"), np.uint8).reshape(1, 14)
    assert frame_keys(frame) == message_keys(np.array([0x8D40621D]), np.array([0x58C382D690C8AC]))
