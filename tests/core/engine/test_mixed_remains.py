"""What worlds of mixed faults still break. See journal/bugs/mixed-faults-remain.md."""

import pytest

from tests.core.engine.mixtures import WRONG, draw, run


@pytest.mark.xfail(reason="mixed-faults-remain", strict=True, raises=AssertionError)
def test_a_hearer_of_two_laps_gets_two_verdicts_in_a_world_of_mixed_faults():
    assert not run(draw(20089)).sql(WRONG["short"]).fetchall()
