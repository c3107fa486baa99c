"""The real client, against a small store on loopback that has the quirks of others."""

import base64
import contextlib
import hashlib
import http.server
import socket
import ssl
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pytest

from skywatch.cli._object_store import store_at
from skywatch.history.archive import s3
from skywatch.history.archive.s3 import Objects, StoreError


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self):
        store, path = self.server, urlsplit(self.path).path
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        status, data = store.quirk(self) or (200, None)
        if status == 200 and self.command == "PUT":
            store.objects[path] = body
        elif status == 200 and self.command == "DELETE":
            del store.objects[path]
        data = data or store.objects.get(path, b"<ListBucketResult/>")
        with contextlib.suppress(OSError):
            self.send_response(status if self.command != "POST" else 400)
            self.send_header("content-length", str(len(data)))
            self.send_header("etag", "any")
            self.end_headers()
            self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


@pytest.fixture
def store(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "id")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.objects, server.quirk = {}, lambda request: None
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def objects_in(store, path=""):
    return Objects(store_at("s3://bucket", f"http://127.0.0.1:{store.server_port}{path}", "here"))


def test_a_store_needs_no_bulk_delete(store):
    objects = objects_in(store)
    objects.put("a", b"data")
    objects.delete(["a"])
    assert not store.objects


def test_an_endpoint_may_have_a_path_and_the_environment_does_not_change_it(store, monkeypatch):
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")
    objects_in(store, "/storage/v1/s3/").put("a", b"data")
    assert store.objects == {"/storage/v1/s3/bucket/a": b"data"}


def test_a_session_token_is_sent(store, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "third/part=")
    seen = []
    store.quirk = lambda request: seen.append(request.headers["x-amz-security-token"])
    objects_in(store).put("a", b"data")
    assert seen == ["third/part="]


@pytest.mark.parametrize(
    "refusal",
    [
        (503, b"<Code>SlowDown</Code>"),
        (503, b"<Code>ServiceUnavailable</Code>"),
        (500, b"<Code>InternalError</Code>"),
        (400, b"<Code>RequestTimeout</Code>"),
        None,  # it hangs up
    ],
)
def test_a_passing_fault_of_the_store_is_waited_out(store, monkeypatch, refusal):
    monkeypatch.setattr(s3, "BUSY_PAUSES_S", [0] * 5)
    refusals = [refusal] * 4

    def refuse(request):
        if refusals and not refusal:
            request.connection.shutdown(socket.SHUT_RDWR)
        return (refusals.pop() or (500, b"unsent")) if refusals else None

    store.quirk = refuse
    objects_in(store).put("a", b"data")
    assert store.objects


def test_a_file_that_takes_long_to_send_is_given_longer(store, monkeypatch):
    monkeypatch.setattr(s3, "PATIENCE_S", (2, 60))
    sent = []

    def never_answer_the_first(request):
        if request.command == "PUT" and not sent:
            sent.append(request)
            request.rfile.read()  # until the client hangs up
            return 500, b"too late"
        return time.sleep(2.5 * (request.command == "PUT"))

    store.quirk = never_answer_the_first
    objects_in(store).put("a", b"data")
    assert store.objects


def test_a_silent_store_is_not(store, monkeypatch):
    monkeypatch.setattr(s3, "PATIENCE_S", (0.2, 3600))
    store.quirk = lambda request: (500, request.rfile.read())
    with pytest.raises(StoreError, match="cannot list"):
        objects_in(store).put("a", b"data")


def test_an_upload_has_the_one_checksum_that_every_store_takes(store):
    seen = []
    store.quirk = lambda request: seen.append(request.headers)
    for data in b"one", b"two":
        objects_in(store).put("a", data)
        assert base64.b64decode(seen[-1]["content-md5"]) == hashlib.md5(data).digest()
        assert not any(name.lower().startswith("x-amz-checksum") for name in seen[-1])
    objects_in(store).get("a")
    assert "content-md5" not in seen[-1]


def test_a_request_with_no_answer_names_its_cause(store, tmp_path, monkeypatch):
    key, certificate = tmp_path / "key", tmp_path / "certificate"
    making = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=store"
    making += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run([*making.split(), "-keyout", key, "-out", certificate], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    store.socket = tls.wrap_socket(store.socket, server_side=True)
    objects = Objects(store_at("s3://bucket", f"https://127.0.0.1:{store.server_port}", "here"))
    with pytest.raises(StoreError, match=r"certificate was refused.*SSL_CERT_FILE"):
        objects.put("a", b"first")
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    objects.put("a", b"second")
    with socket.socket() as closed, pytest.raises(StoreError, match="Connection refused"):
        closed.bind(("127.0.0.1", 0))
        Objects(store_at("s3://bucket", f"http://127.0.0.1:{closed.getsockname()[1]}", "x")).get(
            "a"
        )
