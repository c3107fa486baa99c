"""Real captures and flights, which are kept beside the repository."""

from pathlib import Path

import pytest


def real_data(name):
    path = Path(__file__).resolve().parents[3] / "shared" / "data" / name
    if not path.exists():
        pytest.skip(f"the real data set {name} is not beside the repository")
    return path
