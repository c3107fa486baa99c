"""Data that earlier releases stored, named for their commits. make.py lists the files."""

import json
import shutil
from pathlib import Path

from skywatch.cluster.planning.ports import free_block

FOLDER = Path(__file__).parent


def unpack(commit, folder):
    shutil.unpack_archive(FOLDER / f"{commit}.tar.xz", folder, filter="data")
    return folder


def move_to_free_ports(cluster):
    """A stopped cluster keeps its ports, which another test may be using."""
    config = json.loads((cluster / "cluster.json").read_text())
    layout = config["layout"]
    shift = free_block() - layout["machines"][0]["port"]
    for machine in layout["machines"]:
        machine["port"] += shift
    for node in layout["nodes"]:
        node["ports"] = {name: port + shift for name, port in node["ports"].items()}
    (cluster / "cluster.json").write_text(json.dumps(config))
