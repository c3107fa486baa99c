"""Requests to an S3-compatible store, which may be slow, busy or down. Every method blocks."""

import base64
import contextlib
import hashlib
import random
import re
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from functools import lru_cache
from typing import TYPE_CHECKING, Final, TypeVar

from skywatch.base.errors import SkywatchError
from skywatch.cluster.registry import ObjectStore

if TYPE_CHECKING:
    from obstore.store import ObjectStore as Client
    from obstore.store import S3Credential

PATIENCE_S: Final = (60, 240, 960, 3840)
"""For a word from the store. None comes while a file is sent, so that is given each in turn."""
BUSY_PAUSES_S: Final = (1, 2, 4, 8, 16)

_REQUEST: Final = re.compile(r".*Error performing [A-Z]+ (https?://[^/]+)\S* in .*? - (.*)")
_PASSING: Final = re.compile(
    r"status code: (429|50[0234])|SlowDown|RequestTimeout"
    r"|IncompleteMessage|ConnectionReset|BrokenPipe"
)
"""The library retries few of these, and none once a request has taken long, as a large one does."""
_T = TypeVar("_T")


class StoreError(SkywatchError):
    pass


class TemporaryAccess(ObjectStore, frozen=True):
    """With a key that expires, so the registry never holds one."""

    session_token: str = ""


@lru_cache(maxsize=8)
def connect(place: ObjectStore, patience_s: float, upload_md5: str = "") -> "Client":
    """A client with only these credentials: it would else ask the environment and the network.

    A bucket with Object Lock refuses an upload that has no checksum. Content-MD5 is the only kind
    that every store takes, and the library sends a header only for a whole client.
    """
    from obstore.store import S3Store  # most clusters have no store

    def credential() -> "S3Credential":
        return {
            "access_key_id": place.key_id,
            "secret_access_key": place.secret,
            "token": place.session_token if isinstance(place, TemporaryAccess) else None,
            "expires_at": None,
        }

    bucket, _, prefix = place.url.removeprefix("s3://").partition("/")
    return S3Store(
        bucket,
        prefix=prefix or None,
        endpoint=place.endpoint,
        aws_endpoint_url_s3=place.endpoint,
        region=place.region,
        credential_provider=credential,
        disable_bulk_delete=True,  # not every store has it
        skip_signature=False,  # or each machine's environment would decide this and the next
        virtual_hosted_style_request=False,
        client_options={
            "allow_http": place.endpoint.startswith("http://"),
            "default_headers": {"Content-MD5": upload_md5} if upload_md5 else {},
            "read_timeout": timedelta(seconds=patience_s),
            "timeout": timedelta(days=1),
        },
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=patience_s / 6)},
    )


class Objects:
    def __init__(self, place: ObjectStore) -> None:
        self._place = place

    def get(self, path: str) -> bytes:
        """Empty if it is not there."""

        def request(client: "Client") -> bytes:
            with contextlib.suppress(FileNotFoundError):
                return bytes(client.get(path).bytes())
            return b""

        return self._ask("read", request)

    def put(self, path: str, data: bytes) -> None:
        def request(client: "Client") -> None:
            client.put(path, data, use_multipart=False)

        md5 = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        for patience_s in PATIENCE_S:
            began = time.monotonic()
            try:
                self._ask("write to", request, patience_s, md5)
                return
            except StoreError:
                if time.monotonic() < began + patience_s or patience_s == PATIENCE_S[-1]:
                    raise
                self.sizes(path)  # which fails if the store is silent, and not just slow

    def delete(self, paths: list[str]) -> None:
        def request(client: "Client") -> None:
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    client.delete(path)

        self._ask("delete from", request)

    def sizes(self, folder: str) -> dict[str, int]:
        """Of all that is under it, by path."""
        found = self._ask("list", lambda client: client.list(folder).collect())
        return {each["path"]: each["size"] for each in found}

    def _ask(
        self, doing: str, request: Callable[["Client"], _T], patience_s: float = 0, md5: str = ""
    ) -> _T:
        def attempt() -> _T:
            with _failures(doing):
                return request(connect(self._place, patience_s or PATIENCE_S[0], md5))

        for pause_s in BUSY_PAUSES_S:
            try:
                return attempt()
            except StoreError as error:
                if not _PASSING.search(str(error.__cause__)):
                    raise
            time.sleep(pause_s * random.uniform(0.5, 1.5))
        return attempt()


@contextlib.contextmanager
def _failures(doing: str) -> Iterator[None]:
    from obstore.exceptions import BaseError

    try:
        yield
    except (BaseError, OSError) as error:
        cause, _, detail = " ".join(str(error).split()).partition(" Debug source")
        where = ""
        if request := _REQUEST.fullmatch(cause):  # its path would crowd out the cause
            where, cause = f" at {request[1]}", request[2]
        said = f"{cause[:400]}{_innermost(detail)}"
        raise StoreError(f"cannot {doing} the object store{where}: {said}") from error


def _innermost(detail: str) -> str:
    """Why a request got no answer, which the library gives only in its debugging text."""
    if found := re.search(r"InvalidCertificate\( (\w+)", detail):
        return (
            f": its certificate was refused ({found[1]}). To trust a private authority, "
            "name its file in SSL_CERT_FILE"
        )
    found = re.search(r'(?:message|error): "([^"]+)"', detail)
    return f": {found[1]}" if found else ""
