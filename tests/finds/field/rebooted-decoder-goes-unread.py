"""After its decoder's machine loses power, `skywatch feed` reads nothing from it for 150 s.

The decoder is back in 5 s, and no reset of its old connection got out. In the control one does.
It runs in a network namespace of its own, and needs `unshare` and `ip`.
"""

import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import harness as h

PATIENCE_S = 60


def loopback(state: str) -> None:
    subprocess.run(["ip", "link", "set", "lo", state], check=True)


def test(folder: Path, control: bool) -> list[str]:
    loopback("up")
    sky = h.Sky(1)
    (folder / "uuid").write_text(sky.receivers[0].uuid)
    decoder = socket.create_server(("127.0.0.1", 30005))
    files = "--uuid-file", folder / "uuid", "--spool", folder / "spool"
    h.spawn(folder / "feed.log", *h.SKYWATCH, "feed", "--to", "127.0.0.1:30006", *files)
    decoder.settimeout(PATIENCE_S)
    link = decoder.accept()[0]
    h.play(sky.copies(3), {"r0": link}, time.time())
    time.sleep(1)
    loopback("up" if control else "down")
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()
    time.sleep(5)
    loopback("up")
    back = time.monotonic()
    try:
        decoder.accept()
    except TimeoutError:
        return [f"the decoder has been back for {PATIENCE_S} s, and is not read"]
    h.say(f"it dialled again within {time.monotonic() - back:.1f} s")
    return []


if os.environ.get("OWN_NETWORK"):
    h.main(test)
os.execvpe(
    "unshare", ["unshare", "-rn", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"}
)
