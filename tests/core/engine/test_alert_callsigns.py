from tests.core.engine.stage import Stage, cruise


def test_an_alert_that_follows_a_revision_has_a_callsign_that_came_meanwhile():
    def claim(t):
        return cruise(t, east_km=150)

    stage = Stage().fly(0, 10).fly(10, 12, claim, by=[0]).identify(11.9, "FIN1", range(8))
    verdicts = {v["id"]: v for v in stage.fly(10, 12, claim, by=range(1, 8), late_s=2.2).run()}
    assert verdicts[stage.incidents[0].verdict_id]["callsign"] is None
    assert stage.incidents[0].callsign == "FIN1"
