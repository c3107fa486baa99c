"""Runs the supervisors of a machine's lodgers, whose folders are inside its own."""

import contextlib
import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from typing import Final

from skywatch.base.children import dying_with_parent
from skywatch.cluster.config import CONFIG_FILE, LODGERS, Config
from skywatch.storage.log.server.program import NAME

_LOOK_S: Final = 0.25
_RESTART_S: Final = 2.0


@contextlib.contextmanager
def lodgers_running(config: Config) -> Iterator[None]:
    """They are stopped last, so that the machine's own nodes have storage until they have ended."""
    ending = threading.Event()
    names = sorted(path.parent.name for path in config.folder.glob(f"{LODGERS}/*/{CONFIG_FILE}"))
    threads = [threading.Thread(target=_keep, args=(config, name, ending)) for name in names]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        ending.set()
        for thread in threads:
            thread.join()


def _keep(config: Config, name: str, ending: threading.Event) -> None:
    """Until it has been removed. Its data is inside the machine's, so that they move together."""
    folder, data = config.folder / LODGERS / name, config.folder / config.data / LODGERS / name
    with contextlib.suppress(OSError):  # so that it runs the program that `use-nats` has chosen
        (folder / NAME).symlink_to(f"../../{NAME}")
    options = f"--dir={folder}", f"--data={data}", f"--listen={config.listen}"
    command = [sys.executable, "-P", "-m", "skywatch", "serve", *options]
    while (folder / CONFIG_FILE).exists() and not ending.is_set():
        with subprocess.Popen(command, process_group=0, preexec_fn=dying_with_parent()) as process:
            while process.poll() is None and not ending.wait(_LOOK_S):
                pass
            process.terminate()
        ending.wait(_RESTART_S)
    if (folder / CONFIG_FILE).with_suffix(".retired").exists():  # others hold all that it did
        shutil.rmtree(data, ignore_errors=True)
