from pathlib import Path

import pytest

DATA = Path(__file__).parents[2] / "shared" / "data"


def real_file(name):
    if not (DATA / name).exists():
        pytest.skip(f"real data is not at ../shared/data/{name}")
    return DATA / name
