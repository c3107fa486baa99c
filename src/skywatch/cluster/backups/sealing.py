"""Keeps the registry's secrets from whoever reads a backup: webhooks', and the object store's.

They are encrypted to a public key that the backup holds. So only a restore needs the private one.
A backup that is encrypted whole needs it for every run, since each reads what is there.
"""

import base64
import contextlib
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Final, TypeAlias

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from skywatch.base.errors import FormatError, InputError
from skywatch.base.locks import locked
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.cluster.backups.cipher import Cipher
from skywatch.cluster.backups.folder import SavedLogs
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.registry import FORMAT, Change, Operator, Webhook

Rewrite: TypeAlias = Callable[[bytes], bytes]
"""Of an entry of the registry."""

_SEALED: Final = "sealed:"
_SUITE: Final = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)


def sealing(saved: SavedLogs, key_file: Path | None) -> Rewrite:
    """The key is made when the backup first has a secret, unless that file has one."""

    @functools.cache
    def public_key() -> X25519PublicKey:
        keys = saved.public_keys()
        if not keys and _opens_all(key_file, saved):
            keys = {_first_key(key_file)}
        if len(keys) > 1 and key_file:
            keys = {key for key in keys if is_key(key_file, key)}
        if len(keys) != 1:
            raise InputError(
                "the backup's record of its key is damaged: give --key, the file that its first "
                "`backup` wrote, or back up to a new place"
            )
        saved.set_public_key(known := keys.pop())
        return X25519PublicKey.from_public_bytes(known)

    def seal(text: str) -> str:
        if text.startswith(_SEALED):
            return text
        return _SEALED + base64.b64encode(_SUITE.encrypt(text.encode(), public_key())).decode()

    return functools.partial(_with_each_secret, seal)


def opening(key_file: Path | None) -> Rewrite:
    """A backup with nothing sealed needs no key."""

    def unseal(text: str) -> str:
        if not text.startswith(_SEALED):
            return text
        if key_file is None or not key_file.exists():
            raise InputError(
                "the backup's secrets are sealed: give --key, the file that its first `backup` "
                "wrote. If that is lost, --without-secrets leaves out webhooks and the object store"
            )
        try:
            box = base64.b64decode(text.removeprefix(_SEALED))
            return _SUITE.decrypt(box, _read_key(key_file)).decode()
        except InvalidTag:
            raise InputError(f"{key_file} is not the key of this backup") from None

    return functools.partial(_with_each_secret, unseal)


def unlock(saved: SavedLogs, key_file: Path | None) -> None:
    """If it is encrypted whole. A new one's key is made now, unless that file has one."""
    if not saved.is_encrypted():
        return
    if not saved.logs() and not saved.public_keys():
        saved.set_public_key(_first_key(key_file))
    if key_file is None or not key_file.exists():
        raise InputError("the backup is encrypted: give --key, the file that its first run wrote")
    if not saved.unlock(Cipher(_read_key(key_file).private_bytes_raw())):
        raise InputError(f"{key_file} is not the key of this backup")


def is_key(key_file: Path, public_key: bytes) -> bool:
    with contextlib.suppress(InputError, OSError):
        return _read_key(key_file).public_key().public_bytes_raw() == public_key
    return False


def blanked(entry: bytes) -> bytes:
    """The same whether it was sealed or not."""
    with contextlib.suppress(FormatError):
        return _with_each_secret(lambda _text: "", entry)
    return entry


def without_secrets(entry: bytes) -> bytes:
    change = unpack(FORMAT, entry, Change)
    operators = [replace(each, webhooks=()) for each in change.operators]
    settings = change.settings and replace(change.settings, object_store=None)
    return pack(FORMAT, replace(change, operators=operators, settings=settings))


def _with_each_secret(change_text: Callable[[str], str], entry: bytes) -> bytes:
    def of_hook(hook: Webhook) -> Webhook:
        names = "url", "secret", "former_secret"  # an address may hold a password too
        texts = {name: change_text(text) for name in names if (text := getattr(hook, name))}
        older = (replace(each, secret=change_text(each.secret)) for each in hook.older_secrets)
        return replace(hook, **texts, older_secrets=tuple(older))

    def of_hooks(operator: Operator) -> Operator:
        return replace(operator, webhooks=tuple(map(of_hook, operator.webhooks)))

    old = unpack(FORMAT, entry, Change)
    new = replace(old, operators=[*map(of_hooks, old.operators)])
    if old.settings and (store := old.settings.object_store):
        store = replace(store, secret=change_text(store.secret))
        new = replace(new, settings=replace(old.settings, object_store=store))
    return entry if new == old else pack(FORMAT, new)


def _opens_all(key_file: Path | None, saved: SavedLogs) -> bool:
    try:
        for number in saved.span(REGISTRY):
            if entry := saved.sound(REGISTRY, number):
                opening(key_file)(entry)
    except InputError:
        return False
    return True


def _first_key(path: Path | None) -> bytes:
    if path is None:
        raise InputError("give --key, a file for the key that will open its secrets")
    with contextlib.suppress(OSError):  # writing the key says why
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with locked(path.parent):  # two backups may share the file
        if not path.exists():
            _write_key(path)
    return _read_key(path).public_key().public_bytes_raw()


def _write_key(path: Path) -> None:
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key = X25519PrivateKey.generate().private_bytes(*form, serialization.NoEncryption())
    try:
        write_private(path, key)
    except OSError as error:
        raise InputError(
            f"cannot write {path}, the key that will open the backup's secrets: {error.strerror}. "
            "Give --key another file, outside the backup"
        ) from error


def _read_key(path: Path) -> X25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (ValueError, TypeError):
        key = None
    if not isinstance(key, X25519PrivateKey):
        raise InputError(f"{path} is not a backup's key")
    return key
