from tests.log.servers import servers  # noqa: F401
