"""Tables for an administrator at a terminal."""

from collections.abc import Iterable, Sequence

import click
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table

from skywatch.cluster.health import ClusterStatus, MachineStatus, NodeStatus

_console = Console(markup=False, highlight=False, emoji=False)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(*headers, box=None, pad_edge=False)
    for column in table.columns:
        column.overflow = "fold"
    for row in rows:
        table.add_row(*("" if cell is None else str(cell) for cell in row))
    _console.print(table)


def print_rows(headers: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    """One line for each, however long, so that tens of thousands are quick and can be searched."""
    lines = [[_printable(cell) for cell in row] for row in (headers, *rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    click.echo("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))


def _printable(text: str) -> str:
    """Users' text must not steer the terminal, or pass for another row."""
    return text if text.isprintable() else repr(text)[1:-1]


def print_status(status: ClusterStatus) -> None:
    if status.nodes:
        print_table(("machine", "node", "pid", "state", ""), map(_node_row, status.nodes))
        _console.print()
        print_table(("", "free disk", "full in", "clock skew"), map(_machine_row, status.machines))
        _console.print()
        for kind in ("feed", "relay", "api"):
            _console.print(f"{kind:6}", *getattr(status, kind))
        _console.print()
    if status.may_fail is not None:
        _console.print(_in_words(status.may_fail), end=" ")
        _console.print(
            "Safe to restart, one at a time:", ", ".join(status.safe_to_restart) or "none"
        )
    for alarm in status.alarms:
        _console.print(f"Alarm: {alarm}", style="yellow")
    if status.ready and status.may_fail == 0:  # as on one server
        _console.print("Ready.", style="green")
    elif status.ready:
        _console.print("Ready: the cluster could take a failure at full speed.", style="green")
    else:
        _console.print("Not ready:", *status.problems, sep="\n  ", style="red")


def _in_words(may_fail: int) -> str:
    if may_fail < 0:
        return "Verdicts or alerts may have stopped."
    if not may_fail:
        return "One more failure could stop verdicts or alerts."
    return "Any one machine may fail." if may_fail == 1 else f"Any {may_fail} machines may fail."


def _node_row(node: NodeStatus) -> Sequence[object]:
    facts = dict(node.facts)
    duty = facts.pop("duty", "up" if node.pid else "unknown")
    details = (f"{k} {v:,.6g}" if isinstance(v, float) else f"{k} {v}" for k, v in facts.items())
    return node.machine, node.name, node.pid, "; ".join(node.problems) or duty, ", ".join(details)


def _machine_row(machine: MachineStatus) -> Sequence[object]:
    free, days, skew_s = machine.disk_free_bytes, machine.days_until_full, machine.clock_skew_s
    if free is None:
        return machine.name, "unknown"
    return (
        machine.name,
        decimal(free),
        "-" if days is None else f"{days:,.1f} days",
        None if skew_s is None else f"{skew_s:+.3f} s",
    )
