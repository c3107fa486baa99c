import subprocess
import sys
from pathlib import Path

PROGRAM = """
import structlog
from skywatch.base.log_format import configure_logging
configure_logging()
structlog.get_logger().warning("node ended")
print("went on")
"""


def test_a_log_that_cannot_be_written_stops_nothing():
    with Path("/dev/full").open("w") as full:
        done = subprocess.run([sys.executable, "-c", PROGRAM], stdout=subprocess.PIPE, stderr=full)
    assert done.stdout == b"went on\n"
