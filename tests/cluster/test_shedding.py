"""Which nodes a machine stops when it finds that it was given up for lost."""

from unittest import mock

import pytest

from skywatch.cluster.config import Config, Role
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.supervision import supervisor as supervision
from tests.cluster.test_datacenters import machines


@pytest.fixture
def supervisor(tmp_path, monkeypatch):
    def child(_node, _folder, _launches, restarts, _changed):
        return mock.Mock(stop=mock.AsyncMock(), restarts=restarts)

    monkeypatch.setattr(supervision, "Child", child)
    monkeypatch.setattr(supervision, "Custody", lambda *_: mock.Mock(end=mock.AsyncMock()))
    for name in ("Launches", "write_as"):
        monkeypatch.setattr(supervision, name, mock.Mock())
    layout = plan.plan(machines("aabc"), 40)
    config = Config(folder=tmp_path, layout=layout, password="", machine="m0")
    supervisor = supervision.Supervisor(config, restart=True)
    for role in Role:
        supervisor.start_role(role)
    supervisor.adopt(changes.with_loss(layout, "m0"))
    return supervisor


@pytest.mark.parametrize("dies", [False, True])
async def test_its_ingest_node_runs_on_but_is_started_again_only_after_the_return(supervisor, dies):
    ingest = supervisor.children["ingest-0"]
    await supervisor.shed()
    assert {name.partition("-")[0] for name in supervisor.children} == {
        "storage",
        "keeper",
        "ingest",
    }
    if dies:
        assert not ingest.restarts()
    supervisor.adopt(changes.with_return(supervisor.config.layout, "m0"))
    await supervisor.shed()
    supervisor.start_role(Role.INGEST)
    assert (supervisor.children["ingest-0"] is ingest) != dies
    assert supervisor.children["ingest-0"].restarts()


@pytest.mark.parametrize("is_removed", [False, True])
async def test_one_that_will_not_be_taken_back_sends_its_feeders_on(supervisor, is_removed):
    if is_removed:
        supervisor.adopt(changes.relieved(supervisor.config.layout, "m0"))
    await supervisor.shed(is_fit=is_removed)
    assert "ingest-0" not in supervisor.children
