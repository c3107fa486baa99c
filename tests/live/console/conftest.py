from tests.live.console.browser import opened

__all__ = ["opened"]
