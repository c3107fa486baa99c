"""The runbook's cure for a leaked folder, followed as written, must leave webhooks working.

It says to back up, restore into a new cluster and renew the webhook secrets. The control also runs
`webhooks resume`, and so does this script once that row of the runbook names it.
"""

from pathlib import Path

import harness as h

RUNBOOK = Path(__file__).parents[3] / "docs" / "runbook.md"


def scenario(folder: Path) -> str | None:
    (cure,) = (row for row in RUNBOOK.read_text().splitlines() if "| a machine's folder |" in row)
    world = h.World(folder, 90, "receivers=12", "aircraft=12", "copies=6", "attacks_per_minute=8")
    old, endpoint = h.Folder(folder / "old").up(world), h.Endpoint()
    old.ready()
    old.run("webhooks", "add", "op1", endpoint.url)
    old.run("backup", "--out", folder / "backup")
    old.stop()
    h.skywatch("restore", folder / "backup", "--out", folder / "new")
    new = h.Folder(folder / "new").up(world)
    feeds = new.ready()["feed"]
    new.run("webhooks", "add", "op1", endpoint.url)
    if h.CONTROL or "webhooks resume" in cure:
        new.run("webhooks", "resume")
    world.play(feeds, 70)
    h.require(alerts := new.export("alerts"), "no alert was made")
    if h.wait_for(lambda: endpoint.accepted, 10):
        return None
    return f"none of {len(alerts)} alerts was posted; status passes: {new.status()['ready']}"


h.main(scenario)
