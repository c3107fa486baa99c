"""An object store in memory, that fails in every way."""

from msgspec.structs import replace
from obstore.exceptions import GenericError
from obstore.store import MemoryStore

from skywatch.cluster.registry import ObjectStore

PLACE = ObjectStore("s3://bucket", "http://127.0.0.1:1", "here", "id", "secret")
DURABLE = replace(PLACE, local_hours=1 / 60)
DIRECT = replace(PLACE, region="with no faults")


class Died(BaseException):
    pass


class Faulty:
    """A store in memory. `before` is called with the name of each request, and may raise."""

    def __init__(self):
        self.empty()

    def empty(self):
        self.memory, self.fault, self.before = MemoryStore(), None, lambda request: None

    def __getattr__(self, request):
        self.before(request)
        if self.fault == "down" or (self.fault, request) == ("full", "put"):
            raise GenericError(self.fault)
        if (self.fault, request) == ("garbling", "put"):
            return lambda path, data, **_: self.memory.put(path, data[:-1] + bytes([data[-1] ^ 1]))
        if (self.fault, request) == ("forgetting", "put"):
            return lambda path, data, **_: None
        return getattr(self.memory, request)

    def paths(self, part=""):
        return [each["path"] for each in self.memory.list().collect() if part in each["path"]]

    def rot(self, part):
        for path in self.paths(part):
            self.memory.put(path, bytes(self.memory.head(path)["size"]))
