"""The ingest node: feeders' connections in, a reception log out.

Frames pass through `connections`, `batching` and `recording`. `node` drives those once a tick, and
`stance` decides what it does, from its own signs and what its `peers` report. `delays`
tells whether frames are still on their way, and `for_scorers` is what shards rely on.
"""
