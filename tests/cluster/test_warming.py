"""A node that compiled a function at its first use would stand still for seconds, amid traffic."""

import ast
import importlib
import inspect
import subprocess
import sys

from numba.core.dispatcher import Dispatcher

from skywatch.cluster.config import Role
from skywatch.cluster.roles import load_role

OFF_THE_LIVE_PATH = (
    "skywatch.history.archive.",
    "skywatch.base.records.dealt",  # for exports and `score`
    "skywatch.core.intake.beast.parse",  # for `import`
)


def is_compiled(function):
    return any(ast.unparse(each) in ("jit", "kernel", "inner") for each in function.decorator_list)


def named(node, module):
    if isinstance(node, ast.Attribute):
        return getattr(named(node.value, module), node.attr, None)
    return vars(module).get(node.id) if isinstance(node, ast.Name) else None


def callers_of_cold_code():
    for name, module in list(sys.modules.items()):
        if not name.startswith("skywatch.") or hasattr(module, "__path__"):
            continue
        for function in ast.walk(ast.parse(inspect.getsource(module))):
            if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef):
                used = [named(node, module) for node in ast.walk(function)]
                cold = [
                    each for each in used if isinstance(each, Dispatcher) and not each.signatures
                ]
                if cold and not is_compiled(function):
                    yield f"{name}.{function.name}"


def test_a_role_has_compiled_all_that_it_calls_before_it_starts():
    callers = subprocess.check_output([sys.executable, __file__], text=True).split()
    assert "skywatch.core.intake.beast.parse" in callers
    assert [name for name in callers if not name.startswith(OFF_THE_LIVE_PATH)] == []


def test_the_archives_code_is_all_compiled_ahead():
    callers = subprocess.check_output([sys.executable, __file__, "archive"], text=True).split()
    assert [name for name in callers if name.startswith("skywatch.history.")] == []


if __name__ == "__main__":  # in a process of its own, where no other test has compiled anything
    for role in Role:
        load_role(role)
    if sys.argv[1:]:
        compiling = importlib.import_module("skywatch.history.archive.compiling")
        compiling.warm()
        compiling.warm_export()
    print(*callers_of_cold_code())
