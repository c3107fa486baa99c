import sys

import pytest
from aiohttp import web

from skywatch.live.gateway.replays import run_replay


@pytest.fixture
def replay_does(tmp_path, monkeypatch):
    def replay_does(script):
        program = tmp_path / "python"
        program.write_text(f"#!/bin/sh\n{script}\n")
        program.chmod(0o700)
        monkeypatch.setattr(sys, "executable", str(program))

    return replay_does


async def test_an_earlier_releases_verdict_is_refused_with_its_reason(replay_does):
    replay_does("echo 'Error: name its --old-python' >&2; exit 1")
    with pytest.raises(web.HTTPConflict) as refusal:
        await run_replay("cluster", "abc123-1-0-1")
    assert "an earlier release made this verdict" in refusal.value.text


async def test_a_verdict_that_differs_is_still_given(replay_does):
    replay_does("echo '{}'; echo 'Error: it differs' >&2; exit 1")
    assert await run_replay("cluster", "abc123-1-0-1") == (False, b"{}\n")
