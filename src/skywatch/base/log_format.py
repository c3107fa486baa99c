"""Structured logs: one JSON object a line, or aligned text at a terminal."""

import contextlib
import logging
import sys
from typing import TextIO, cast

import structlog
from structlog import processors
from structlog.typing import Processor


class _StandardError:
    """A full disk or a closed pipe costs the line, and not the task that logged it."""

    def write(self, line: str) -> None:
        with contextlib.suppress(OSError):
            print(line, end="", file=sys.stderr, flush=True)

    def flush(self) -> None:
        pass


def configure_logging(**context: str) -> None:
    """Send our own and the libraries' records to standard error, each carrying `context`."""
    common: list[Processor] = [
        structlog.contextvars.merge_contextvars,
        processors.add_log_level,
        processors.TimeStamper(fmt="iso"),
        processors.format_exc_info,  # without local variables, which may hold secrets
    ]
    render: Processor = (
        structlog.dev.ConsoleRenderer() if sys.stderr.isatty() else processors.JSONRenderer()
    )
    structlog.configure(
        processors=[*common, render],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(cast(TextIO, _StandardError())),
    )
    structlog.contextvars.bind_contextvars(**context)
    handler = logging.StreamHandler()
    handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(processor=render, foreign_pre_chain=common)
    )
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.captureWarnings(True)
