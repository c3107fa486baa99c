from tests.storage.log.servers import servers  # noqa: F401
