import numpy as np
import pytest

from skywatch.base.errors import FormatError
from skywatch.history.models.changes import apply, between


def tables(rows, share):
    random = np.random.default_rng(rows)
    before = random.integers(0, 256, (rows, 7), np.uint8)
    return before, np.where(random.random(before.shape) < share, ~before, before)


@pytest.mark.parametrize("share", [0, 0.05, 1])
@pytest.mark.parametrize("rows", [0, 1, 63, 64, 65, 128, 1000])
def test_changes_turn_one_table_into_the_other(rows, share):
    before, after = tables(rows, share)
    changes = between(before, after)
    assert len(changes.flips) == (before != after).sum()
    apply(changes, before, table := np.empty_like(before))
    assert (table == after).all()


def test_changes_that_do_not_fit_a_table_are_refused_before_any_is_made():
    before, after = tables(200, 1)
    changes = between(before, after)
    misfits = [(changes, table) for table in (before[:199], before[:64], before[:, :6].copy())]
    misfits += [(changes._replace(flips=changes.flips[1:]), before)]
    misfits += [(between(before[:64], after[:64]), before)]  # the rest would stay unfilled
    for each, table in misfits:
        with pytest.raises(FormatError, match="do not fit"):
            apply(each, table, table)
    assert (before == ~after).all()
