"""What `skywatch start` is told, on a virtual clock."""

import asyncio
import math
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from skywatch.cluster.supervision.endpoint import _Handlers
from tests.storage.log.fake import now, simulate


def start(pid, launch_s):
    def launch():
        if now() >= launch_s:
            child.pid, child.starts = 2, 2

    child = SimpleNamespace(pid=pid, starts=1, start=launch)
    supervisor = SimpleNamespace(children={"a": child}, config=SimpleNamespace(password="p"))

    async def scenario(_world):
        request = make_mocked_request(
            "POST", "/", {"Authorization": "Bearer p"}, match_info={"name": "a"}
        )
        handlers = _Handlers(SimpleNamespace(supervisor=supervisor))
        return (await asyncio.wait_for(handlers.start(request), 25)).text, now()

    return simulate(scenario, 0)


def test_a_launch_that_is_slow_on_a_busy_machine_is_no_failure():
    assert start(pid=None, launch_s=5)[0] == "a started, pid 2"


def test_a_running_node_is_reported_promptly():
    answer, took_s = start(pid=1, launch_s=math.inf)
    assert answer == "a is running already, pid 1" and took_s < 2


def test_a_node_that_cannot_be_launched_is_an_error():
    with pytest.raises(web.HTTPConflict) as refusal:
        start(pid=None, launch_s=math.inf)
    assert "has not started in 20 s" in refusal.value.text
