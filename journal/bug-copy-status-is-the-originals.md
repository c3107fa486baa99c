# `status` and `start` for a stopped copy of an `up` folder reach the running original

Open. Rank 3. Found by an independent test of the [fix for copied folders](bug-copy-exports-the-original.md).

- **Promise:** `status` exits 0 only when every node of that folder is up, and `start` starts that folder's node.
- **Trigger:** copy a stopped folder, and start the original again. Then `skywatch status --dir COPY`, or `skywatch start NAME --dir COPY`.
- **Expected:** an error, as `export`, `backup`, `token` and `reshard` now give.
- **Got:** `status` exits 0 and says "Ready". `start` exits 0, and starts the original's node. No data is lost.
- **Cause:** the fix checks the folder's lock in `connect` (`cluster/access.py`). These two commands go through `ask`
  (`cluster/supervision/control.py`) instead, which reaches the original's supervisor by the same port and password.
- **Runs:** it showed in both of two runs. The control, with the original stopped, passed.
- **Script:** `tests/finds/admin/copy-status-is-the-originals.py`
