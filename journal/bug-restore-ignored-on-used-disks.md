# A restored cluster that was given the old one's disks discarded the backup

Found by an independent test of the administrator's tools, on 4c47b90.

**How it showed.** Three machines ran with `serve --data PATH`. A backup was restored into new folders, which were served with the same `--data`.
`status` passed, but the cluster ran on the old data, and had deleted its copy of the backup. With only one old disk it stayed at `starting`, and nothing named the cause.

**Cause.** Nothing tied a data folder to a cluster, and any entry in the registry was taken to mean that the backup had been loaded.

**Fix.** A data folder holds an empty file that is named after its cluster, and `serve` and `up` refuse another's before any node starts. A folder of an earlier release has no such file.
So the supervisor also stops if the registry in storage names another cluster, and it marks a used folder only once the registry has named its own.
Marking it at once would have locked the old cluster out of its own disk, after one mistaken start.

**Still open, for disks that only an earlier release has used.** Those have no mark, so nodes start before anything is checked. An independent test found that with one such disk the cluster stays at `starting`
and names no cause. With two, the empty disk takes the old data, and one supervisor can wait while the others exit. The backup is kept: empty every disk, and start again.
Refusing an unmarked disk beside a waiting backup was left out. Only one machine has that backup, and `export` of a restored folder that has never run also leaves unmarked files.

**Tests.** The last four in tests/cluster/test_backups.py, of which the last is expected to fail.
