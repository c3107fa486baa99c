"""What every HTTP server here has in common."""

import logging
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger


def discreet_runner(app: web.Application, **options: Any) -> web.AppRunner:
    """It logs no part of any request."""
    server_logger.addFilter(_without_the_request)
    return web.AppRunner(app, access_log=None, shutdown_timeout=0.1, **options)


def _without_the_request(record: logging.LogRecord) -> bool:
    """aiohttp's errors quote the line that it could not parse, which may hold a token."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError | web.RequestPayloadError):
        record.msg, record.args = "a malformed request: %s", (type(error).__name__,)
        record.exc_info = None
    return True
