"""Builds a wheel that holds the engine's compiled code. Its argument is the path of `uv`."""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from skywatch.base.jit import PORTABLE_CPU, SHIPPED
from skywatch.cluster.roles import COMPILE_JOBS

ROOT = Path(__file__).parents[1]


def compile_in(tree):
    environment = {name: value for name, value in os.environ.items() if "NUMBA" not in name}
    environment |= {"NUMBA_CPU_NAME": PORTABLE_CPU, "NUMBA_CPU_FEATURES": ""}
    environment["PYTHONPATH"] = str(tree / "src")

    def run(*arguments):
        subprocess.run([sys.executable, "-m", *arguments], env=environment, cwd=tree, check=True)
        print("compiled:", *arguments, flush=True)

    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda job: run("skywatch.cluster.roles", job), COMPILE_JOBS))
    run("skywatch.history.archive.compiling")
    run("skywatch", "simulate", "demo", "--set", "duration_s=5", "--out", "world")
    inputs = "world/recording.parquet", "--receivers", "world/receivers.csv"
    run("skywatch", "score", *inputs, "--out", "results")
    for file in [*tree.glob("src/**/__pycache__/*.nb[ci]")]:
        (folder := file.parent.with_name(SHIPPED)).mkdir(exist_ok=True)
        file.rename(folder / file.name)
    run("skywatch.cluster.supervision.compiling")


def main(uv):
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch)
        shutil.copytree(ROOT / "src", tree / "src", ignore=shutil.ignore_patterns("__pycache__"))
        for name in "pyproject.toml", "README.md", "LICENSE", ".gitignore":
            shutil.copy(ROOT / name, tree)
        compile_in(tree)
        subprocess.run([uv, "build", "--wheel", "--out-dir", ROOT / "dist", tree], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
