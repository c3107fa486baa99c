"""The ingest node: feeders' connections in, a reception log out."""
