"""Adding a receiver to a hub's list, in the documented way, lets a revoked one feed again.

It also gives a leaked UUID back to a receiver that had been given a new one, and shuts the new one
out. The control does not change the list.
"""

import time
import uuid

from harness import (
    Cluster,
    Radio,
    Run,
    Sky,
    beast_connection,
    main,
    receiver_id,
    require,
    sites,
    write_sites,
)


def test(run: Run) -> None:
    cluster = Cluster(run, sites(3))
    honest, liar, leaked, newcomer = behind = sites(4, "north")
    listed = run.folder / "north.csv"
    secret = cluster.command("hubs", "add", "north", write_sites(listed, behind[:3])).strip()
    cluster.command("receivers", "revoke", liar.id)
    renewed = leaked._replace(uuid=str(uuid.uuid4()))
    cluster.command("receivers", "add", write_sites(run.folder / "renewed.csv", [renewed]))
    if not run.control:
        said = cluster.command("hubs", "add", "north", write_sites(listed, behind))
        print(f"`hubs add`, with {newcomer.id} added to the file, printed {said!r}")
    time.sleep(2)

    hub, sky = beast_connection(run, cluster.feed[0], secret), Sky(5)
    ids = [receiver_id(site.uuid) for site in (honest, liar)]
    Radio(run, sky, lambda data: hub.sendall(b"".join(each + data for each in ids)))
    Radio(run, sky, beast_connection(run, cluster.feed[0], leaked.uuid).sendall, 1)
    Radio(run, Sky(5, 0x500000), beast_connection(run, cluster.feed[1], renewed.uuid).sendall)
    time.sleep(8)

    rows = [(row["receiver"], row["frame"][1]) for row in cluster.export("receptions")]
    require((honest.id, 0x40) in rows, "nothing came through the hub")
    revoked, old, new = map(rows.count, [(liar.id, 0x40), (leaked.id, 0x40), (leaked.id, 0x50)])
    run.check(not revoked, "nothing is taken from the revoked receiver", f"{revoked} receptions")
    run.check(not old, "nothing is taken under the replaced UUID", f"{old} receptions")
    run.check(new > 0, "the new UUID feeds", f"{new} receptions")


main(test)
