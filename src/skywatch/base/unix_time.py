"""The bound on a time that a user gives."""

from typing import Annotated, Final

import msgspec

LATEST: Final = 1e10
"""In the year 2286. A larger number is most likely in milliseconds."""

UnixTime = Annotated[float, msgspec.Meta(ge=0, lt=LATEST)]
