# A feeder that hung up was swept for ever

Found by an independent test of ingest, before any release had it. After 17,000 feeders had hung up in mid-frame, a node with 16 went from 0.02 cores to 0.61 for good, and scorers passed over it.

Since 30a3e0ba the columns of plain connections are mended from the list of those that changed, and are no longer made afresh. But a sweep that finds a connection ended puts it on that list, and then hands the list to the batcher.
So the next sweep never heard of it. If it had left half a frame, every tick opened and closed a feed for it.

A connection whose socket is closed now leaves the columns at the next sweep. tests/live/ingest/test_sweep.py had checked only the bytes. It now also checks that every sweep covers just the open connections.
