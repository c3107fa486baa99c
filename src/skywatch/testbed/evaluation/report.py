"""Figures as tables for a terminal."""

from typing import Any

from rich import box
from rich.console import Group
from rich.table import Column, Table

_TIMES = ["2 s", "5 s", "10 s", "30 s", "ever", "median"]
_TABLES = {
    "attacks": (
        ["heard", "found", "covered", *_TIMES],
        "The last six columns are of the well-covered episodes.\n",
    ),
    "all_episodes": (["heard", *_TIMES], "Every episode that two or more receivers heard.\n"),
}


def report(runs: dict[str, dict[str, dict[str, Any]]]) -> Group:
    """Each named run's attacks in a table of its own, then the other figures side by side."""
    tables = [
        _attacks(name, run[kind], *_TABLES[kind])
        for name, run in runs.items()
        for kind in _TABLES
        if run[kind]
    ]
    rest = Table("", *runs, box=box.SIMPLE_HEAD)
    for section in (name for name in next(iter(runs.values())) if name not in _TABLES):
        for key in dict.fromkeys(key for run in runs.values() for key in run[section]):
            values = (shown(key, run[section].get(key)) for run in runs.values())
            rest.add_row(f"{_words(section)}: {_words(key)}", *values)
        rest.add_section()
    return Group(*tables, rest)


def _attacks(name: str, attacks: dict[str, Any], titles: list[str], caption: str) -> Table:
    headings = (Column(title, justify="right") for title in titles)
    table = Table(name, *headings, box=None, padding=(0, 1, 0, 0), caption=caption)
    for label, row in attacks.items():
        table.add_row(label, *(shown(key, value, decimals=0) for key, value in row.items()))
    return table


def _words(key: str) -> str:
    return key.removesuffix("_share").replace("_", " ")


def shown(key: str, value: float | None, decimals: int = 3) -> str:
    if value is None:
        return "-"
    if key.endswith("_share"):
        return f"{round(100 * value, decimals):g}%"
    return f"{value:,.0f}" if isinstance(value, int) or value >= 100 else f"{value:.2f}"
