from pathlib import Path

RUNBOOK = Path(__file__).parents[2] / "docs" / "runbook.md"


def test_a_cure_that_restores_and_renews_webhooks_also_resumes_them():
    (cure,) = (row for row in RUNBOOK.read_text().splitlines() if "| a machine's folder |" in row)
    assert "webhooks resume" in cure
