from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from skywatch.storage.log.access import Access
from skywatch.storage.log.server import keeper
from skywatch.storage.log.server.disk import Disk


async def test_a_keeper_still_reaches_its_server_once_the_layout_drops_it(tmp_path, monkeypatch):
    store = Mock()
    store.links.access = Access((SimpleNamespace(machine="a", name="storage-a", port=1),), "")
    own = keeper.Keeper(store, "a", Disk(tmp_path), AsyncMock())
    own._system, store.links.access = Mock(), Access((), "")
    monkeypatch.setattr(keeper, "ask_server", AsyncMock(return_value={"data": {"errors": "ill"}}))
    assert await own._ask_complaints() == "ill"
