import re
from pathlib import Path


def test_no_figure_is_of_an_earlier_engine():
    pages = (Path(__file__).parents[1] / "docs").glob("*.md")
    assert not [page.name for page in pages if re.search(r"o[nf] engine [123]\b", page.read_text())]
