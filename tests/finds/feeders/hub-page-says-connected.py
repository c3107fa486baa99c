"""A receiver that has been taken off its hub's list is told that it is connected, and used.

After a minute it is told to check its antenna. In the control the hub then dials again.
"""

import time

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
    kept, dropped = behind = sites(2, "north")
    listed = run.folder / "north.csv"
    secret = cluster.command("hubs", "add", "north", write_sites(listed, behind)).strip()
    ids, hub = [receiver_id(s.uuid) for s in behind], beast_connection(run, cluster.feed[0], secret)
    Radio(run, Sky(5), lambda data: hub.sendall(b"".join(each + data for each in ids)))
    time.sleep(5)
    require(cluster.page(dropped)["state"] != "disconnected", "nothing came through the hub")

    cluster.command("hubs", "add", "north", write_sites(listed, [kept]))
    if run.control:
        old, hub = hub, beast_connection(run, cluster.feed[0], secret)
        time.sleep(0.5)
        old.close()
    for wait_s in (20, 50):
        time.sleep(wait_s)
        page = cluster.page(dropped)
        got = f"state {page['state']}, used {page['used']}, fix: {page['fix']}"
        run.check(page["state"] == "disconnected", "its page says `disconnected`", got)
    row = cluster.command("hubs", "list").splitlines()[1].split()
    run.check(row[4] == "1", "`hubs list` has 1 heard", f"{row[3]} enrolled, {row[4]} heard")


main(test)
