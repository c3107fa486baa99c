"""Errors whose message is written for the user. The command line prints them without a trace."""


class SkywatchError(Exception):
    """Something that the user can understand and act on."""


class InputError(SkywatchError):
    """A file or value that cannot be used. The message names the file, the row and the cause."""


class FormatError(SkywatchError):
    """Stored bytes that are damaged, or in a format that this release does not know."""
