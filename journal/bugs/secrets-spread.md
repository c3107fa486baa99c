# Secrets lie in more places than they need to

**Open.** Found by a review of security.

**How it showed.** Plain Beast carries UUIDs in clear. Every machine's folder has the authority's key and the
storage password. Backups hold positions and webhook secrets. The default storage server is a third party's
build.

**Cause.** readsb sends its UUID so. Any surviving machine must be able to enrol the next. A restore needs
those secrets. The server's makers publish no wheel.

**Mended.** The authority's key is off the machines, a removed machine's key stops working, credentials rotate, and a
backup seals its secrets: see [credentials](../credentials.md). The UUID can no longer change or show anything that
matters, since [an owner has a key](../probation.md). Two earlier leaks were [tokens in logs](token-in-gateway-log.md) and
[UUIDs copied with a model](model-folder-copied-whole.md).

**Encrypting all of a backup.** Sites are in the registry, in every model, and in the receptions' arrival times, so nothing less hides them. `backup --encrypt` now does that, each entry and file by itself,
so a run still copies only what is new, and mends only what is damaged. A public key would not do, since each run reads the backup. A wrong key makes everything look damaged, so it is refused before anything is mended.

**The default for a folder.** We wanted a default that hides the sites, and that still restores on another machine for a program written for 0.6. Such a program may keep only the folder: a cluster with no
webhook or store wrote no key, later runs needed none, and `--without-secrets` was promised if it was lost. Now take two worlds. In one the administrator has the folder, and the machines are gone. In the other a thief has it.
`restore` gets the same bytes in both, and a restored cluster must know the sites to judge anything. So both get the sites, or neither gets anything. No cipher changes that. These were weighed:

| default | hides sites | what it loses |
| --- | --- | --- |
| encrypt, with the key beside the folder | if only the folder is copied | In just that case, the only copy, once the machine with the key is lost. That shows only on the day of the restore. A job that moves the key away, as 0.6 advised, stops too. |
| encrypt, with the key inside | no | nothing |
| encrypt to the authority's key | yes | `up` has none, the manual lets it be lost or changed, and a plain `restore` is not given it. |
| encrypt with the storage password | yes | It is on the machines alone, and rotates. |
| seal only the registry's sites | no, since models and arrival times give them | the sites, with the key |
| round the sites | no, for the same reason | Every timing check needs them to metres. |
| refuse until `--encrypt` or `--no-encrypt` is given | by choice | Every scheduled job that begins a new folder stops making backups. |

We first kept a folder plain, since a leak needs a second failure, and a lost key needs only the one that backups are for. But that left volunteers' homes to an option and a warning, and they have no say in either.
So a new backup is now encrypted, with its key beside the folder, where a plain `restore` finds it. **The cost is the first row's:** a job that begins a new folder and keeps only that has no backup. Every run names the key, and the changelog has the step.
A job that brings an earlier backup up to date is unchanged.
We first took a folder for new if it had no logs' file. An independent test showed that a refused run leaves an empty one, so the next was plain in silence, and that a plain backup whose damaged logs were deleted was marked encrypted, and stranded. It is now new only if no run has finished and it has no segment.

**Open.** Any member's folder controls the cluster. Whoever overhears a plain Beast feeder can still feed as it. The default storage server is still a third party's build.

**Tests.** tests/history/archive/test_encrypted_backups.py. test_sealing.py stages the two worlds and checks the files' modes. It and tests/cluster/test_end_to_end.py check the default. The expected failure in test_sealing.py shows what a member's folder holds.
