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

**Open.** It is not the default. Two promises forbid that: later runs need no key, and with the key lost `--without-secrets` restores all else. Those who copy only the backup's folder off the machine would lose all their data with it.
So a default backup still gives away sites. Any member's folder controls the cluster. Whoever overhears a plain Beast feeder can still feed as it.
The default storage server is still a third party's build.

**Test.** tests/history/archive/test_encrypted_backups.py. `test_a_backup_gives_away_no_site_by_default` in test_sealing.py is expected to fail.
