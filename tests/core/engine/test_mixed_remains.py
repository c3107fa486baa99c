"""What worlds of mixed faults still break. See journal/bugs/mixed-faults-remain.md."""

import pytest

from tests.core.engine.mixtures import WRONG, draw, run


@pytest.mark.xfail(reason="mixed-faults-remain", strict=True, raises=AssertionError)
def test_two_sendings_in_one_burst_of_a_new_connection_get_two_verdicts():
    assert not run(draw(20089)).sql(WRONG["short"]).fetchall()
