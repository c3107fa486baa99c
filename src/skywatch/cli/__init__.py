"""The `skywatch` command. Each public module here is one subcommand, named `command`."""

import ast
import atexit
import gc
import importlib
import os
import pkgutil
from pathlib import Path
from typing import Any

import click

from skywatch.base.errors import SkywatchError
from skywatch.base.log_format import configure_logging

# Nothing here multiplies big matrices, and a thread for each core costs seconds to start.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# Numba makes a million lasting objects, which the default of 700 would have scanned over and over.
gc.set_threshold(50_000)
atexit.register(gc.freeze)

_SECTIONS = {
    "To try it": "demo simulate",
    "For operators": "watch asterix sbs",
    "For volunteers": "feed",
    "For analysts": "import score rescore export views replay",
    "For administrators, to run a cluster": (
        "up init serve status start machines reshard upgrade use-nats deploy-files"
    ),
    "For administrators, to give access": (
        "operators airspace token tokens webhooks receivers hubs joining public-map credentials "
        "audit"
    ),
    "For administrators, to keep the data": "backup restore retention object-store give-up",
    "For developers": "evaluate bench",
}


def _module(command: str) -> str:
    return "import_" if command == "import" else command.replace("-", "_")


class _Commands(click.Group):
    """Imports a subcommand only when it is used, so that quick commands start quickly."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        modules = (module.name for module in pkgutil.iter_modules(__path__))
        return sorted(name.rstrip("_").replace("_", "-") for name in modules if name[0] != "_")

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        command: click.Command = importlib.import_module(f"{__name__}.{_module(cmd_name)}").command
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, names in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(name, self._summary(ctx, name)) for name in names.split()])

    def _summary(self, ctx: click.Context, name: str) -> str:
        """The first sentence of its help. Reading the source is far quicker than importing."""
        source = Path(__file__).with_name(f"{_module(name)}.py").read_bytes()
        defined = (
            click.Command(name, help=ast.get_docstring(node))
            for node in ast.parse(source).body
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.name == "command"
        )
        command = next(defined, None) or self.get_command(ctx, name)
        assert command
        return command.get_short_help_str(limit=200)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (SkywatchError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=_Commands)
@click.version_option(package_name="skywatch")
def main() -> None:
    """Detect spoofed aircraft positions with a crowd of receivers.

    Skywatch is advisory. It is not certified surveillance.
    """
    configure_logging()  # or a line could land in the token that a command prints
