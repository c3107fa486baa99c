# Changing a hub's list lets revoked receivers and replaced UUIDs feed again

Open. Rank 1: it lets the wrong party in. Found by an independent test of the clients.

- Promise (docs/hubs.md): a receiver that is revoked, or given another UUID, is no longer taken from
  the hub. To change the list, run `hubs add` again with the whole new file.
- Trigger: behind a hub, one receiver is revoked and another is given a new UUID. Then a newcomer is
  added to the hub's file, and `hubs add` is run again.
- Expected: only the newcomer is added, as when `up` is given its file again; or a refusal that names
  the two rows.
- Got: the command prints nothing. The revoked receiver has 94 receptions recorded, the old UUID has 94
  on a direct connection, and the new UUID is refused.
- Cause: `cli/hubs.py` passes every row to `edits.put_receivers`, changed or not. By reading, a row
  whose `id` is another hub's or a direct volunteer's silently takes that receiver's place too.
- Runs: showed 2 of 2. The control, which leaves the list alone, passed 1 of 1.
- Script: `tests/finds/feeders/hub-list-undoes-revocation.py`.
