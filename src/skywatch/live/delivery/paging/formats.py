"""Pages as Alertmanager's API and Slack's incoming webhooks take them."""

import html
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any, Final

from skywatch.live.delivery.paging.pages import Page

STANDS_S: Final = 86_400.0
"""Alertmanager ends a page that is not renewed. Its own five minutes would make our failure read
as an all-clear."""

_NAMES: Final = {
    "incident": "SkywatchIncident",
    "area_event": "SkywatchAreaEvent",
    "gap": "SkywatchGap",
}


def for_alertmanager(pages: Iterable[Page], operator: str, console: str, now: float) -> list[Any]:
    """Labels are a page's identity there, so they hold nothing that changes.

    An end is dated at its page's start. One that is later, and still ahead by Alertmanager's own
    clock, is merged with the page, and the page's day of standing wins.
    """
    return [
        {
            "labels": {
                "alertname": _NAMES[page.kind],
                "operator": operator,
                "id": page.id,
                "severity": "warning" if page.kind == "gap" else "critical",
            },
            "annotations": {
                "summary": page.title,
                "description": f"{page.ending} {page.details}".lstrip(),
                **({"ended": datetime.fromtimestamp(page.until, UTC)} if page.until else {}),
            },
            "startsAt": datetime.fromtimestamp(page.since, UTC),
            "endsAt": datetime.fromtimestamp(page.since if page.until else now + STANDS_S, UTC),
            "generatorURL": _link(page, console),
        }
        for page in pages
    ]


def for_slack(page: Page, console: str) -> dict[str, Any]:
    """Escaped, and with no markup, so that a sector's name can ping nobody."""
    title = f"Closed: {page.title}" if page.until else page.title
    words = f"{title}\n{page.ending or page.details}\n{_link(page, console)}"
    return {"text": html.escape(words, quote=False), "mrkdwn": False}


def _link(page: Page, console: str) -> str:
    return f"{console}/#{page.kind.removeprefix('area_')}={page.id}"
