from pathlib import Path

import pytest


@pytest.mark.xfail(reason="figures-not-rerun", strict=True)
def test_no_figure_is_of_an_earlier_engine():
    pages = (Path(__file__).parents[1] / "docs").glob("*.md")
    assert not [page.name for page in pages if "on engine 2" in page.read_text()]
