"""Has LLVM optimise each kernel once, as a whole program.

Left to itself, Numba optimises every function and makes machine code for it, then does both again
inside each caller, all the way up. It also keeps every function callable from outside, so a call
that passes a few tuples of arrays copies hundreds of words that the callee never reads.
"""

from typing import Any

from llvmlite.binding import Linkage
from numba import types
from numba.core import cgutils, compiler
from numba.core.codegen import JITCodeLibrary
from numba.core.cpu import CPUContext


class _Library(JITCodeLibrary):  # type: ignore[misc]
    def _optimize_functions(self, module: Any) -> None:
        """Numba's own also sets up all the passes for each function that is only declared."""
        module.data_layout = self._codegen._data_layout
        for function in module.functions:
            if not function.is_declaration:
                passes, builder = self._codegen._function_pass_manager()
                passes.run(function, builder)


class _Part(_Library):
    """Only ever linked into others, so it needs no machine code of its own."""

    def __init__(self, codegen: Any, name: str) -> None:
        super().__init__(codegen, name)
        self.callees: dict[JITCodeLibrary, None] = {}  # at any depth, in a fixed order

    def add_linking_library(self, library: JITCodeLibrary) -> None:
        self.callees |= _with_callees(library)

    def _optimize_final_module(self) -> None: ...

    def _finalize_final_module(self) -> None:
        self._finalized = True

    def get_pointer_to_function(self, name: str) -> int:
        return 0

    @property
    def codegen(self) -> Any:
        """Numba goes through this to `set_env`, which would make machine code after all."""
        return self

    def set_env(self, name: str, environment: object) -> None: ...


class _Whole(_Library):
    def add_linking_library(self, library: JITCodeLibrary) -> None:
        for each in _with_callees(library):
            super().add_linking_library(each)

    def _optimize_final_module(self) -> None:
        for function in self._final_module.functions:
            if function.linkage == Linkage.linkonce_odr:  # as Numba marks what it has linked in
                function.linkage = Linkage.internal
        super()._optimize_final_module()


def _with_callees(library: JITCodeLibrary) -> dict[JITCodeLibrary, None]:
    return {library: None} | (library.callees if isinstance(library, _Part) else {})


class _Context(CPUContext):  # type: ignore[misc]
    def pack_value(self, builder: Any, kind: Any, value: Any, to: Any, align: Any = None) -> None:
        """Numba copies a record as one value of that many bytes, which LLVM takes one by one."""
        if isinstance(kind, types.Record):
            cgutils.raw_memmove(builder, to, value, cgutils.intp_t(kind.size), 1)
        else:
            super().pack_value(builder, kind, value, to, align)


class _Compiler(compiler.Compiler):  # type: ignore[misc]
    library: type[JITCodeLibrary]

    def compile_extra(self, function: Any) -> Any:
        state = self.state
        state.targetctx.__class__ = _Context  # it is this compilation's own copy
        state.library = self.library(state.targetctx.codegen(), function.__qualname__)
        state.library.enable_object_caching()
        return super().compile_extra(function)


class PartCompiler(_Compiler):
    library = _Part


class WholeCompiler(_Compiler):
    library = _Whole
