import pytest

from skywatch.history.archive import building, planning, s3, trimming
from tests.history.archive.rig import Rig
from tests.history.archive.stores import DIRECT, Faulty
from tests.storage.log.fake import simulate


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(planning, "_WORTH_A_SEGMENT", 1000)
    monkeypatch.setattr(planning, "MOST_TICKS", 25)
    monkeypatch.setattr(planning, "ANCHOR_S", 120)
    monkeypatch.setattr(trimming, "ENTRIES_FED_AGAIN", 1)
    monkeypatch.setattr(building, "_PART_BYTES", 15_000)

    def run(story, seed=0, **options):
        async def scenario(world):
            rig = Rig(world, tmp_path, **options)
            rig.check_every_trim(monkeypatch)
            await story(rig)

        simulate(scenario, seed)

    return run


@pytest.fixture
def store(monkeypatch):
    faulty = Faulty()
    monkeypatch.setattr(
        s3, "connect", lambda place, *_: faulty.memory if place is DIRECT else faulty
    )
    return faulty
