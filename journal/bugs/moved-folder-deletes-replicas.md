# Moving a single server's folder deleted two of its three replicas

**Cured** before any release. Found by an independent test of [counting by voters](../membership-by-voters.md), with the data on another path.

**Cause.** A lodger whose `cluster.json` was missing was taken to have retired.

**Cure.** Its data is deleted only if `cluster.retired` is there.

**Test.** `test_a_lodgers_data_is_deleted_once_it_is_retired_and_not_if_its_folder_moves` in tests/cluster/test_old_folders.py.
