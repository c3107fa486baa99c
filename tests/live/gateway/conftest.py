import pytest

from tests.live.gateway.rig import Rig


@pytest.fixture
async def rig():
    async with Rig.running() as running:
        yield running
