# `receivers add` with no `uuid` column revokes the receivers, and says nothing

Open. Rank 3. Found by an independent test of the administrator's commands.

- **Promise:** receivers can be changed while the cluster runs, and what a file revokes is named.
- **Trigger:** correcting a site with a file of `id,lat,lon,alt_m`. That is the natural file, since the cluster keeps
  only digests and cannot show the UUID. An empty cell, or a column named `feeder_uuid`, takes the same path.
- **Expected:** the receiver keeps its UUID, or the command refuses or warns, as `up` does.
- **Got:** exit 0 and no output. `receivers list` then shows that it may not feed.
- **Cause:** `_receiver_rows` (`cluster/edits.py`) stores the row's `uuid_digest` of None, which means revoked.
- **Runs:** it showed in each of two runs. The control, with the column, passed.
- **Script:** `tests/finds/admin/add-without-uuid-revokes.py`
