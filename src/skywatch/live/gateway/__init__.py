"""The operator API. A gateway holds nothing that the logs do not."""
