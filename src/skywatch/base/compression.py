"""Zstandard, with each thread's contexts kept. Making one costs as much as a small frame."""

import functools
import threading

import zstandard


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressor_at = functools.cache(zstandard.ZstdCompressor)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress(data: bytes | memoryview, level: int = 1) -> bytes:
    return _contexts.compressor_at(level).compress(data)


def decompress(data: bytes | memoryview) -> bytes:
    return _contexts.decompressor.decompress(data)
