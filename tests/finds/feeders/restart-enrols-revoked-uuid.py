"""A restart of `up` lets a revoked or replaced UUID feed again, if its row's height was corrected.

`--control` leaves the file as it was.
"""

import time
import urllib.error
import uuid

from harness import (
    Cluster,
    Radio,
    Run,
    Site,
    Sky,
    beast_connection,
    main,
    require,
    sites,
    stop,
    write_sites,
)


def is_known(cluster: Cluster, site: Site) -> bool:
    try:
        return bool(cluster.page(site))
    except urllib.error.HTTPError as error:
        require(error.code == 401, f"/v1/receiver said {error.code}")
        return False


def test(run: Run) -> None:
    banned, leaked, *others = listed = sites(6)
    cluster = Cluster(run, listed)
    cluster.command("receivers", "revoke", banned.id)
    renewed = leaked._replace(uuid=str(uuid.uuid4()))
    cluster.command("receivers", "add", write_sites(run.folder / "renewed.csv", [renewed]))
    known = [is_known(cluster, each) for each in (banned, leaked, renewed)]
    require(known == [False, False, True], "the commands did not take effect")
    stop(cluster.process)
    if not run.control:
        corrected = [each._replace(alt_m=401.0) for each in (banned, leaked)]
        write_sites(run.folder / "receivers.csv", [*corrected, *others])
    cluster.start()
    senders = {"revoked": banned, "replaced": leaked, "new": renewed}
    for number, site in enumerate(senders.values()):
        link = beast_connection(run, cluster.feed[0], site.uuid)
        Radio(run, Sky(5, first_address=0x400000 + (number << 8)), link.sendall)
    time.sleep(10)
    fed = [row["frame"][2] for row in cluster.export("receptions")]
    for number, name in enumerate(senders):
        wanted = name == "new"
        run.check(
            (number in fed) == wanted,
            f"the {name} UUID {'feeds' if wanted else 'is refused'}",
            f"{fed.count(number)} of its receptions were recorded",
        )


main(test)
