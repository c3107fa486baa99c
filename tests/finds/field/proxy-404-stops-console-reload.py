"""A console that is reloaded while its proxy answers 404 never moves to a gateway that is alive.

In the control the proxy answers 502.
"""

import contextlib
import shutil
import socket
import socketserver
import threading
from pathlib import Path

import harness as h
from playwright.sync_api import sync_playwright


def test(folder: Path, control: bool) -> list[str]:
    cluster, gone, links = h.Cluster(folder, h.Sky(4, 1)), threading.Event(), []
    gateway = "127.0.0.1", int(cluster.status["api"][0].rpartition(":")[2])
    answer = b"HTTP/1.0 %d Error\r\n\r\nno such service" % (502 if control else 404)

    def copy(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            if gone.is_set():
                self.request.recv(65536)
                self.request.sendall(answer)
                return
            links.append(inner := socket.create_connection(gateway))
            threading.Thread(target=copy, args=(self.request, inner), daemon=True).start()
            copy(inner, self.request)

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"{h.serve(Proxy)}/#token={cluster.token()}")
        page.wait_for_timeout(6000)
        gone.set()
        for link in links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        page.wait_for_timeout(2000)
        page.reload()
        page.wait_for_timeout(20_000)
        banner = page.text_content("#banner")
        h.say(f"20 s after the reload: {banner}")
        return [] if page.text_content("#operator") == "op" else [f"it never opened: {banner}"]


h.main(test)
