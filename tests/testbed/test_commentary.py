import pytest
from rich.console import Console

from skywatch.testbed.demo.commentary import Commentary
from skywatch.testbed.simulator.attacks import Episode
from skywatch.testbed.simulator.scenario import FAR_AIRPORT


@pytest.mark.parametrize(
    ("fields", "now", "told"),
    [
        ({}, 102.5, "2.5 s after the injection"),
        ({}, 99.0, "a false alarm"),
        ({}, 300.0, "a false alarm"),
        ({"aircraft": "000def"}, 102.5, "a false alarm"),
        ({"state": "closed", "ending": "cleared"}, 300.0, "its positions check out again"),
        ({"state": "closed", "ending": "unheard"}, 300.0, "it is no longer confirmed"),
    ],
)
def test_an_alert_is_told_with_its_true_cause_and_its_callsign(fields, now, told):
    console = Console(record=True, width=100)
    commentary = Commentary(console, lambda: [Episode(0xABC, FAR_AIRPORT, 100.0, 200.0, False)])
    alert = {"aircraft": "000abc", "callsign": "FIN12", "state": "opened", "evidence": "Why."}
    commentary.tell_alert(alert | fields, now)
    line = console.export_text().splitlines()[0]
    assert "FIN12" in line
    assert told in line
