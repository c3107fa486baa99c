"""Behind one stock nginx, an idle alert stream is 16 kB/s, and alerts queue behind its padding.

The operator's line carries 64 kbit/s. The control's nginx has `proxy_http_version 1.1`.
"""

import json
import shutil
import socket
import subprocess
import time

from harness import CONTROL, Cluster, Stream, box, main, require, stop, wait_until
from link import Link

NGINX = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path .; proxy_temp_path .;
    fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server { listen 127.0.0.1:%d; location / { proxy_pass %s; %s } }
}
"""


def check() -> list[str]:
    require(program := shutil.which("nginx"), "nginx is not installed")
    with Cluster.up([box("op")], duration_s=90, aircraft=50, attacks_per_minute=10) as cluster:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        version = "proxy_http_version 1.1;" * CONTROL
        (cluster.root / "nginx.conf").write_text(NGINX % (port, cluster.api[0], version))
        nginx = subprocess.Popen([program, "-p", cluster.root, "-c", "nginx.conf", "-e", "stderr"])
        try:
            link, token = Link(f"http://127.0.0.1:{port}"), cluster.token("op")
            link.bytes_per_s = 8000
            slow = Stream(link.url + "/v1/alerts", token, "0")
            direct = Stream(cluster.api[0] + "/v1/alerts", token, "0")
            began = time.time()
            cluster.feed()
            time.sleep(70)
            wait_until(direct.alerts, 20, "an alert")
            require(slow.code == 200 and not slow.ended, "no stream came through nginx")
            now, got = time.time(), {event.id: event.at for event in slow.of("alert")}
        finally:
            stop(nginx)
        waits = [got.get(event.id, now) - event.at for event in direct.of("alert")]
        comments = json.dumps(sorted({event.data for event in slow.of("comment")}))
        said = (
            f"{sum(wait > 5 for wait in waits)} of {len(waits)} alerts came over 5 s after their "
            f"direct copies, by up to {max(waits):.0f} s; the line carried "
            f"{link.carried / (now - began):.0f} bytes/s, and the comments were {comments}"
        )
        print(said)
        return [said] * (max(waits) > 5)


main(check)
