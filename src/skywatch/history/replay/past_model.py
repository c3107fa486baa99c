"""The model that a cluster was judging against at some time."""

from skywatch.core.model.model import Model
from skywatch.history.archive.export import Extent
from skywatch.history.archive.past import History
from skywatch.history.models.parts import Models


async def model_at(history: History, extent: Extent, time: float) -> Model | None:
    """Returns that of the first tick from then on, or None if there has been none."""
    for name, last in extent.shards.items():
        log = await history.log(name)
        if (number := await log.first_issued(time)) <= last:
            calibration = (await log.progress_at(number)).calibration
            return await Models(history, learns=True).at(calibration)
    return None
