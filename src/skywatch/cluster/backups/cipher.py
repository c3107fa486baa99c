"""Encrypts each entry and file of a backup by itself, so that damage to one spoils no other."""

import secrets
from typing import Final

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

_NONCE_BYTES: Final = 12


class Cipher:
    def __init__(self, secret: bytes) -> None:
        self._aead = AESGCM(HKDF(hashes.SHA256(), 32, None, b"skywatch backup").derive(secret))

    def encrypt(self, name: str, data: bytes) -> bytes:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        return nonce + self._aead.encrypt(nonce, data, name.encode())

    def decrypt(self, name: str, data: bytes) -> bytes | None:
        """None if it is damaged, or was encrypted with another name or key."""
        try:
            return self._aead.decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], name.encode())
        except (InvalidTag, ValueError):
            return None
