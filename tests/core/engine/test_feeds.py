"""The table of what every copy needs of its receiver, which each model version fills again."""

import numpy as np

from skywatch.base.cache import LINE
from skywatch.base.packing import digest
from skywatch.core.engine.sequencing.context import FEED, feeds_of
from skywatch.core.model.model import Model
from skywatch.core.model.sites import first_rows, make_sites

MODEL = Model.blank(make_sites([*"abc"], range(3), range(3), 0.0))


def filled(earlier):
    return feeds_of(MODEL, first_rows(MODEL.sites.ids), earlier, np.empty(len(MODEL.radios), bool))


def test_nothing_of_an_earlier_model_is_left():
    """Or a standby that began with a later one would diverge."""
    fresh, used = filled(np.zeros(0, FEED)), np.full(3 * FEED.itemsize, 0xFF, np.uint8).view(FEED)
    names = [name for name in FEED.names if name != "padding"]
    assert digest([filled(used)[name] for name in names]) == digest([fresh[name] for name in names])


def test_a_row_is_one_line_of_the_cache():
    """Only one is fetched ahead, and waiting for a second took a quarter of grouping."""
    assert FEED.itemsize == LINE and filled(np.zeros(0, FEED)).ctypes.data % LINE == 0
