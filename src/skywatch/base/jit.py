"""Numba compilation, set up so that results are the same on every processor.

Fast-math stays off, so LLVM neither fuses nor reorders floating-point operations. Code on the
verdict path takes its transcendental functions from `skywatch.base.exact`, not from libm.
"""

import contextlib
import functools
import hashlib
import io
import re
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final, TypeAlias, TypeVar, cast

import numba
from llvmlite import binding
from numba.core import caching
from numba.core.runtime import rtsys
from numpy.typing import NDArray

from skywatch.base.linking import PartCompiler, WholeCompiler
from skywatch.base.uncompiled import uncompiled

Array: TypeAlias = NDArray[Any]
Record: TypeAlias = Any
"""One row of a structured array. Compiled code gets it by reference and may write to it."""

PORTABLE_CPU: Final = "x86-64-v3"
SHIPPED: Final = "_compiled"
"""In a wheel, a folder of this name beside each module holds its code, compiled for that CPU."""

_PORTABLE_FEATURES = "avx2", "bmi", "bmi2", "cx16", "f16c", "fma", "lzcnt", "movbe", "xsave"
_F = TypeVar("_F", bound=Callable[..., Any])
_PACKAGE = Path(__file__).parents[1]
_IMPORT = re.compile(r"^from skywatch((?:\.\w+)*) import (\([^)]*\)|.*)", re.MULTILINE)
_COMMON = {"error_model": "numpy", "no_cfunc_wrapper": True}
_ENTRY = {**_COMMON, "nogil": True, "pipeline_class": WholeCompiler}


def jit(function: _F) -> _F:
    """Compile a function that may allocate arrays."""
    return _cached(function)


def kernel(function: _F) -> _F:
    """Compile a function that allocates nothing, and so needs no reference counting.

    It may not create or return arrays, nor assign one slice to another.
    """
    return _cached(function, _nrt=False)


def inner(function: _F) -> _F:
    """A `kernel` that only compiled code calls. It is optimised as a part of its callers."""
    options = {"_nrt": False, "no_cpython_wrapper": True, "pipeline_class": PartCompiler}
    return cast(_F, numba.extending.register_jitable(**_COMMON, **options)(function))


def is_compiled(function: Callable[..., Any]) -> bool:
    """Whether a call of this `jit` or `kernel` would find it in the cache."""
    compiled: Any = function
    return bool(numba.config.DISABLE_JIT or compiled._cache.has_any())


def _cached(function: _F, **options: bool) -> _F:
    if numba.config.DISABLE_JIT:
        return cast(_F, uncompiled(function))
    compiled = numba.njit(**_ENTRY, **options)(function)
    compiled._cache = _Cache(function)
    return cast(_F, compiled)


class _Saved(caching.CompileResultCacheImpl):  # type: ignore[misc]
    def reduce(self, compiled: Any) -> Any:
        """Loading imports each module that the code came from, and this one would import SciPy."""
        *rest, sources = super().reduce(compiled)
        return *rest, [s for s in sources if s.globals["__name__"] != "numba.np.arraymath"]


class _Cache(caching.FunctionCache):  # type: ignore[misc]
    _impl_class = _Saved

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file.__class__ = _SealedFiles
        folder = Path(function.__code__.co_filename).with_name(SHIPPED)
        self._shipped = _SealedFiles(
            folder, self._impl.filename_base, self._cache_file._source_stamp
        )

    def has_any(self) -> bool:
        return bool(
            self._cache_file._load_index() or (_runs_shipped() and self._shipped._load_index())
        )

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Numba's own sets up the whole compiler before it loads, which doubles a node's start."""
        rtsys.initialize(context)
        if (own := self._load_overload(signature, context)) or not _runs_shipped():
            return own
        _, (system, *_), source = self._index_key(signature, context.codegen())
        shipped = self._shipped.load((signature, (system, PORTABLE_CPU, ""), source))
        return shipped and self._impl.rebuild(context, shipped)

    def save_overload(self, signature: Any, compiled: Any) -> None:
        with contextlib.suppress(OSError):  # a full disk
            super().save_overload(signature, compiled)


class _SealedFiles(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Each file ends with a checksum of itself and its source, which pickle ignores.

    One that is damaged is a miss. So is an earlier source's code, or another signature's. The
    index can name either, since it is written before the code, and with no lock.
    """

    def save(self, key: Any, data: Any) -> None:
        super().save(key, (key, data))

    def load(self, key: Any) -> Any:
        its_key, data = super().load(key) or (None, None)
        return data if its_key == key else None

    def _load_index(self) -> Any:
        return super()._load_index() if self._is_sealed(self._index_path) else {}

    def _load_data(self, name: str) -> Any:
        return super()._load_data(name) if self._is_sealed(self._data_path(name)) else None

    @contextlib.contextmanager
    def _open_for_write(self, path: str) -> Iterator[io.BytesIO]:
        yield (content := io.BytesIO())
        with super()._open_for_write(path) as file:
            file.write(content.getvalue() + self._seal(content.getvalue()))

    def _seal(self, content: bytes) -> bytes:
        origin = zlib.crc32(f"{self._version} {self._source_stamp}".encode())
        return b"seal" + zlib.crc32(content, origin).to_bytes(4)

    def _is_sealed(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            data = Path(path).read_bytes()
            return data[-8:] == self._seal(data[:-8])
        return False


@functools.cache
def _runs_shipped() -> bool:
    features = binding.get_host_cpu_features()
    return not numba.config.CPU_NAME and all(features.get(name) for name in _PORTABLE_FEATURES)


@functools.cache
def _imports(source: Path) -> set[Path]:
    found = set()
    for dotted, names in _IMPORT.findall(source.read_text()):
        parent = _PACKAGE.joinpath(*dotted.split("."))
        found.add(parent.with_suffix(".py"))
        found.update(parent / f"{name}.py" for name in re.findall(r"\w+", names))
    return {path for path in found if path.is_file()}


@functools.cache
def _stamp(source: Path) -> str:
    seen, queue = {source}, [source]
    while queue:
        fresh = _imports(queue.pop()) - seen
        seen |= fresh
        queue.extend(fresh)
    return hashlib.sha256(b"".join(path.read_bytes() for path in sorted(seen))).hexdigest()


class _StampedByImports:
    """Numba's cache watches only a function's own file, and would keep stale callees."""

    _py_file: str

    def get_source_stamp(self) -> str:
        return _stamp(Path(self._py_file))


class _Chosen(_StampedByImports, caching.UserProvidedCacheLocator): ...  # type: ignore[misc]


class _InTree(_StampedByImports, caching.InTreeCacheLocator): ...  # type: ignore[misc]


class _PerUser(_StampedByImports, caching.UserWideCacheLocator): ...  # type: ignore[misc]


numba.config.CACHE_LOCATOR_CLASSES = ",".join(
    f"{__name__}.{locator.__name__}" for locator in (_Chosen, _InTree, _PerUser)
)
