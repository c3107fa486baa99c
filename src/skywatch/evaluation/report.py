"""Figures as tables for a terminal."""

from typing import Any

from rich import box
from rich.console import Group
from rich.table import Table


def report(runs: dict[str, dict[str, dict[str, Any]]]) -> Group:
    """Each named run's attacks in a table of its own, then the other figures side by side."""
    tables = [_attacks(name, run["attacks"]) for name, run in runs.items() if run["attacks"]]
    rest = Table("", *runs, box=box.SIMPLE_HEAD)
    for section in (name for name in next(iter(runs.values())) if name != "attacks"):
        for key in dict.fromkeys(key for run in runs.values() for key in run[section]):
            values = (shown(key, run[section].get(key)) for run in runs.values())
            rest.add_row(f"{_words(section)}: {_words(key)}", *values)
        rest.add_section()
    return Group(*tables, rest)


def _attacks(name: str, attacks: dict[str, dict[str, Any]]) -> Table:
    headings = (_words(key).replace("well ", "") for key in next(iter(attacks.values())))
    table = Table(name, *headings, box=box.SIMPLE_HEAD, padding=(0, 0, 0, 1))
    table.columns[0].no_wrap = True
    for label, row in attacks.items():
        table.add_row(label, *(shown(key, value, digits=3) for key, value in row.items()))
    return table


def _words(key: str) -> str:
    return key.removesuffix("_share").replace("_", " ")


def shown(key: str, value: float | None, digits: int = 5) -> str:
    if value is None:
        return "-"
    if key.endswith("_share"):
        return f"{round(100 * value, digits - 2):g}%"
    return f"{value:,.0f}" if isinstance(value, int) or value >= 100 else f"{value:.2f}"
