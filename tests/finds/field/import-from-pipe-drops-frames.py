"""`import beast` drops the first frames of a capture that comes through a pipe, and reports success.

The capture is given as `<(zcat capture.gz)`. In the control it is a plain file.
"""

import gzip
import subprocess
from pathlib import Path

import harness as h
import pyarrow.parquet as pq


def test(folder: Path, control: bool) -> list[str]:
    copies = h.Sky(1).copies(30)
    data = b"".join(h.beast(each.frame, each.clock, each.level) for each in copies)
    (folder / "capture").write_bytes(data)
    (folder / "capture.gz").write_bytes(gzip.compress(data))
    capture = "capture" if control else "<(zcat capture.gz)"
    line = f'"$@" import beast {capture} --site 48 10 100 --out out'
    done = subprocess.run(["bash", "-c", line, "bash", *h.SKYWATCH], cwd=folder, check=False)
    if done.returncode and control:
        raise h.SetupFailed("the import failed")
    if done.returncode:  # a refusal is no wrong answer
        return []
    kept = pq.read_metadata(folder / "out/recording.parquet").num_rows
    return [f"{kept} of {len(copies)} frames were imported"] if kept != len(copies) else []


h.main(test)
