"""Every link in the manual leads somewhere, and every command that it shows exists."""

import re
from pathlib import Path

import click
import pytest

from skywatch.cli import main

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted(ROOT.glob("docs/*.md"))]


def anchors(page):
    titles = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_lead_somewhere(page):
    broken = []
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(f"{path}#{anchor}")
    assert not broken


def test_the_known_issues_are_the_open_bugs():
    index = (ROOT / "journal/bugs/README.md").read_text().split("\n## ")[1]
    known = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    linked = re.findall(r"\(journal/bugs/([a-z\d-]+)\.md\)", known)
    assert index.startswith("Open") and sorted(linked) == sorted(re.findall(r"- \[(.*?)\]", index))


def test_the_commands_and_options_that_are_shown_exist():
    context, unknown = click.Context(main), []
    for page in PAGES:
        text = page.read_text().replace("\\\n", " ")
        for line in re.findall(r"^    (?:\$ )?skywatch ([^#&|>\n]*)", text, re.MULTILINE):
            command, words = main, line.split()
            while isinstance(command, click.Group) and words:
                command = command.get_command(context, words.pop(0))
            known = {
                o for p in getattr(command, "params", ()) for o in (*p.opts, *p.secondary_opts)
            }
            if not command or not {*re.findall(r"(?<![\w-])--[a-z-]+", line)} <= known:
                unknown.append(f"{page.name}: {line}")
    assert not unknown
