"""The next release will replay this one's verdicts through `old_engine.py`."""

import inspect
from types import SimpleNamespace

import msgspec

from skywatch.base.packing import pack
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import empty_batch
from skywatch.formats.checkpoint import Checkpoint, encode_checkpoint
from skywatch.formats.tick import Bookmark, Progress, Report
from skywatch.history.replay import old_engine


async def test_it_gives_this_engine_every_argument_that_a_scorer_does(monkeypatch):
    def tick(*arguments):
        given.update(signature.bind(*arguments).arguments)
        return None, None

    async def model(calibration):
        return f"model {calibration}"

    given, signature = {}, inspect.signature(Engine.tick)
    monkeypatch.setattr(Engine, "tick", tick)
    progress = Progress(9.0, 10.0, {}, 3, Bookmark(0, 0), report=Report(looked=2.0), held_from=5.0)
    start = Checkpoint(0, progress, Engine().snapshot(), empty_batch())
    run, batch = old_engine.Run(encode_checkpoint(start), []), pack("replay/1", empty_batch())
    await run.tick(SimpleNamespace(model=model), msgspec.msgpack.encode(progress), batch)
    assert given.keys() == signature.parameters.keys()
    assert [*given.values()][2:] == ["model 3", 9.0, 10.0, progress.review, 5.0]
