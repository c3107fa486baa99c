# One server on an empty data folder began again as the same cluster

Cured. Found twice, by independent tests of replicas and of upkeep, the second time as emptied-server-starts-afresh.

**How it showed.** A single server started with its data disk not mounted. `status` passed, a revoked receiver fed 3,456 receptions, and alerts' numbers were used again under the same stream's name.

**Cause.** The first registry stayed in the folder, and was committed whenever the registry was empty.

**Fix.** Once the registry has an entry, the folder notes that the cluster has begun, and the first registry is deleted. After that the gate lets no server start while all that answer are empty, and `status` says to mount the disk or restore a backup.

**Not chosen.** Refusing only the empty registry would let empty servers elect leaders first. Each restart raises their term, so a real disk that was mounted later could be outvoted.
Refusing to start at all would keep an old folder with an empty disk from learning that the cluster has grown.

**The limit.** A folder that has never been served, or last ran under 0.6, cannot know.

**Tests.** The last of tests/storage/log/test_orderly_stops.py, and the last of tests/cluster/test_old_folders.py.
