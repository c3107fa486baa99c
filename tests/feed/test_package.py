import subprocess
import sys


def test_the_small_package_needs_nothing_of_the_large_one():
    code = "import sys, skywatch_feed.cli; print(*{name.split('.')[0] for name in sys.modules})"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "skywatch_feed" in loaded
    assert not {"skywatch", "numpy", "structlog"} & set(loaded)
