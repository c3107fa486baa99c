"""Has LLVM optimise each kernel once, as a whole program.

Left to itself, Numba optimises every function and makes machine code for it, then does both again
inside each caller, all the way up. It also keeps every function callable from outside, so a call
that passes a few tuples of arrays copies hundreds of words that the callee never reads.
"""

from typing import Any

from llvmlite.binding import Linkage
from numba.core import compiler
from numba.core.codegen import JITCodeLibrary


class _Part(JITCodeLibrary):  # type: ignore[misc]
    """Only ever linked into others, so it needs no machine code of its own."""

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


class _Whole(JITCodeLibrary):  # type: ignore[misc]
    def _optimize_final_module(self) -> None:
        for function in self._final_module.functions:
            if function.linkage == Linkage.linkonce_odr:  # as Numba marks what it has linked in
                function.linkage = Linkage.internal
        super()._optimize_final_module()


class _Compiler(compiler.Compiler):  # type: ignore[misc]
    library: type[JITCodeLibrary]

    def compile_extra(self, function: Any) -> Any:
        state = self.state
        state.library = self.library(state.targetctx.codegen(), function.__qualname__)
        state.library.enable_object_caching()
        return super().compile_extra(function)


class PartCompiler(_Compiler):
    library = _Part


class WholeCompiler(_Compiler):
    library = _Whole
