"""Operators' webhook endpoints, writing down all that is posted to them."""

import contextlib
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from standardwebhooks import Webhook, WebhookVerificationError

from tests.faults.record import append


@contextlib.contextmanager
def endpoints(folder, operators, cluster, api, port):
    """Listens on the address from which this machine reaches `api`."""
    saved = folder / "hooks.json"

    class Endpoint(BaseHTTPRequestHandler):
        def do_POST(self):
            operator, size = self.path[1:], int(self.headers["content-length"])
            if len(body := self.rfile.read(size)) < size:  # the sender has died
                return
            post = {"operator": operator, "id": self.headers["webhook-id"], "received": time.time()}
            secret = json.loads(saved.read_text())[operator]["secret"]
            post["signed"] = _is_signed(secret, body, dict(self.headers))
            if (event := json.loads(body))["type"].startswith("incident."):
                append(folder / "posts.jsonl", post | {"alert": event["data"]})
            self.send_response_only(204)
            self.end_headers()

    (folder / "posts.jsonl").touch()
    (folder / "hooked.json").write_text(json.dumps([{"operator": each} for each in operators]))
    with ThreadingHTTPServer((_own_address(urlsplit(api)), port), Endpoint) as server:
        host, port = server.server_address
        hooks = {operator: {"url": f"http://{host}:{port}/{operator}"} for operator in operators}
        for operator, hook in hooks.items():
            hook["secret"] = cluster.run("webhooks", "add", operator, hook["url"]).stdout.strip()
        saved.write_text(json.dumps(hooks))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()


def _own_address(peer):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((peer.hostname, peer.port))
        return probe.getsockname()[0]


def _is_signed(secret, body, headers):
    with contextlib.suppress(WebhookVerificationError):
        return bool(Webhook(secret).verify(body, headers))
    return False
