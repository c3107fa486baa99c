"""The administrator's files, as registry items."""

from pathlib import Path

from skywatch.cluster.registry import Receiver, uuid_digest
from skywatch.offline.files.receivers import read_receivers


def receivers_in(path: Path) -> list[Receiver]:
    sites, uuids = read_receivers(path)
    places = sites.places[["lat", "lon", "alt_m"]].tolist()
    return [
        Receiver(name, lat, lon, alt_m, uuid_digest(uuid) if uuid else None)
        for name, (lat, lon, alt_m), uuid in zip(sites.ids, places, uuids, strict=True)
    ]
