"""What worlds of mixed faults still break. See journal/bugs/mixed-faults-remain.md."""

import pytest

from tests.core.engine.mixtures import COSTS, WRONG, Mixture, draw, run


@pytest.mark.xfail(reason="mixed-faults-remain", strict=True, raises=AssertionError)
def test_two_sendings_in_one_burst_of_a_new_connection_get_two_verdicts():
    assert not run(draw(20089)).sql(WRONG["short"]).fetchall()


@pytest.mark.xfail(reason="mixed-faults-remain", strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("seed", "steps", "kind"),
    [
        (24, False, "short"),
        (317, False, "by counter"),
        (1017, True, "by counter"),
        (1127, True, "after_seq"),
    ],
)
def test_worlds_that_the_last_release_got_right(seed, steps, kind):
    mixture = draw(seed) if steps else draw(seed)._replace(step_share=0.0)
    assert not run(mixture).sql(WRONG[kind]).fetchall()


@pytest.mark.xfail(reason="honest-message-outvoted", strict=True, raises=AssertionError)
def test_batching_feeds_outvote_no_honest_message():
    batching = Mixture(103, "none", 0.3, 20.0, 0.5, "some missing", "frozen", False, False)
    assert not run(batching).sql(COSTS["outvoted"]).fetchall()
