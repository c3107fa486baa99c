"""The part of a server's configuration that says who is let in.

When it is reloaded, the server closes each connection that it would no longer admit, and no other.
"""

from hashlib import sha256
from typing import Any

from skywatch.storage.log.access import ACCOUNT, SYSTEM, Access, user_of


def with_credentials(config: dict[str, Any], access: Access) -> dict[str, Any]:
    passwords = sorted(access.passwords())
    config["accounts"] = {
        name: {
            "users": [{"user": user_of(name, each), "password": each} for each in passwords],
            "jetstream": name == ACCOUNT,
        }
        for name in (ACCOUNT, SYSTEM)
    }
    if tls := access.tls:
        files = {"ca_file": str(tls.ca), "cert_file": str(tls.cert), "key_file": str(tls.key)}
        pinned = {"pinned_certs": [*access.keys]} if access.keys else {}
        mutual = {**files, **pinned, "verify": True, "timeout": 10}
        config["tls"] = mutual | {"handshake_first": True}
        # An old copy that runs by itself must not meet the servers that came after it.
        routes = {"pinned_certs": [*access.route_keys]} if access.route_keys else {}
        config["cluster"]["tls"] = mutual | routes
        # So that new files of the same names are a change too.
        config["server_metadata"]["certificates"] = sha256(tls.certificates()).hexdigest()[:16]
    return config
