"""An operator's line to a gateway, which can be slowed or cut."""

import contextlib
import math
import socket
import threading
import time
import urllib.parse


class Link:
    """A TCP proxy with Ethernet's segments and a small window, so it queues little itself."""

    def __init__(self, gateway: str) -> None:
        self.is_up, self.bytes_per_s, self.carried = True, math.inf, 0
        address = urllib.parse.urlsplit(gateway)
        self._gateway, self._sockets = (address.hostname, address.port), list[socket.socket]()
        self._server = socket.create_server(("127.0.0.1", 0))
        self.url = f"{address.scheme}://127.0.0.1:{self._server.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        self.is_up = False
        while self._sockets:
            with contextlib.suppress(OSError):
                self._sockets.pop().shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            near, far = self._server.accept()[0], socket.socket()
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
            if not self.is_up or far.connect_ex(self._gateway):
                near.close()
                far.close()
                continue
            self._sockets += near, far
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
                self.carried += len(data)
                time.sleep(len(data) / self.bytes_per_s)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
