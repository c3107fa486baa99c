# `serve` began its data on file systems that can lose confirmed writes

Cured. Found by a review of the defaults.

**How it would show.** On btrfs, ZFS or an overlay, nats-server 2.15.1 can lose a new file in a power cut. A single server has no other copy, and there was only an alarm.

**Fix.** `serve` refuses to begin a data folder wherever it would raise that alarm. It does so before the lodgers start, whose files would make the folder pass for an existing one at the second try.
A folder that has data opens as before. So do trials: `up`, a machine on loopback, and `--trial`.

**Tests.** tests/cluster/test_file_systems.py.
