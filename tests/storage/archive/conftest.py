import pytest

from skywatch.storage.archive import builder, writing
from tests.storage.archive.rig import Rig
from tests.storage.log.fake import simulate


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(writing, "_PART_RECEPTIONS", 400)
    monkeypatch.setattr(writing, "_PART_ROWS_PER_RECEIVER", 0)
    monkeypatch.setattr(builder, "_PART_VERDICTS", 100)
    monkeypatch.setattr(builder, "MOST_ENTRIES", 25)

    def run(story, seed=0):
        async def scenario(world):
            await story(Rig(world, tmp_path))

        simulate(scenario, seed)

    return run
