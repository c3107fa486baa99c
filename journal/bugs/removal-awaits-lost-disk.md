# A disk that is lost just as a server is removed can leave the servers without a leader

**Open.** Found by [the model of changing clusters](../membership-by-voters.md), and not made on real servers. Nothing is lost, and lanes go on, but none can be made, moved or copied.

**Cause.** A server leaves the layout first, and the group of all servers a second or more later. If four become three, and another machine loses its disk in between, only two of the four voters have a log.
JetStream counts an empty server's vote only when all vote, and the removed one never will. The way out is a backup and a restore.

**Not yet tried.** Expel the server before the layout drops it. A controller that died between the two would leave a server in the layout whose name JetStream refuses for five minutes, so that needs tests of its own.

**Test.** `test_a_disk_may_be_lost_just_as_a_server_is_removed` in tests/storage/log/test_growing.py is expected to fail.
