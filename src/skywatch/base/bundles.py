"""Named tuples of arrays that compiled code passes on as one pointer.

Numba would copy every word of every array at each call, and LLVM then spends much of a compilation
on taking those copies out again. See journal/first-compile.md.
"""

from typing import Any, TypeVar

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils, imputils
from numba.core.typing import templates

_C = TypeVar("_C", bound=type)


def by_reference(kind: _C) -> _C:
    """Compiled code may then read its fields by name, but cannot make, unpack or return one."""
    as_tuple = extending.typeof_impl.dispatch(tuple)
    extending.typeof_impl.register(kind, lambda value, why: _Bundle(as_tuple(value, why)))
    return kind


class _Bundle(types.Type):  # type: ignore[misc]
    def __init__(self, contents: Any) -> None:
        self.contents = contents
        super().__init__(f"&{contents}")

    @property
    def key(self) -> Any:
        return self.contents

    @property
    def mangling_args(self) -> tuple[str, tuple[int]]:
        return "Bundle", (self._code,)


class _Fields(templates.AttributeTemplate):  # type: ignore[misc]
    key = _Bundle

    def generic_resolve(self, bundle: _Bundle, name: str) -> Any:
        return dict(zip(bundle.contents.fields, bundle.contents, strict=True)).get(name)


def _unbox(bundle: _Bundle, value: Any, wrapper: Any) -> Any:
    context, builder = wrapper.context, wrapper.builder
    contents = wrapper.unbox(bundle.contents, value)
    pointer = builder.bitcast(cgutils.alloca_once_value(builder, contents.value), cgutils.voidptr_t)
    # Reads of constant memory do not count as reads, so without this the store could be dropped.
    barrier = ir.FunctionType(ir.VoidType(), [pointer.type])
    builder.asm(barrier, "", "r,~{memory}", [pointer], side_effect=True)

    def release() -> None:
        if contents.cleanup:
            contents.cleanup()
        if context.enable_nrt:
            context.nrt.decref(builder, bundle.contents, contents.value)

    return extending.NativeValue(pointer, contents.is_error, release)


def _read(context: Any, builder: Any, bundle: _Bundle, pointer: Any, name: str) -> Any:
    place, module = bundle.contents.fields.index(name), builder.module
    start = builder.bitcast(pointer, context.get_value_type(bundle.contents).as_pointer())
    field = builder.load(cgutils.gep_inbounds(builder, start, 0, place))
    # Tells LLVM that no store changes this memory, so that a loop need not read it again.
    zero, constant = ir.IntType(64)(0), ir.IntType(64)(1)
    kind = module.add_metadata(["bundle", module.add_metadata(["skywatch"]), zero])
    field.set_metadata("tbaa", module.add_metadata([kind, kind, zero, constant]))
    return imputils.impl_ret_borrowed(context, builder, bundle.contents[place], field)


extending.register_model(_Bundle)(extending.models.OpaqueModel)
templates.infer_getattr(_Fields)
extending.unbox(_Bundle)(_unbox)
extending.lower_getattr_generic(_Bundle)(_read)
