# Exporting a copy of an `up` folder gives the running original's data

Open. Rank 2. Found by an independent test of exports.

- **Promise:** a stopped `up` folder can be exported, and the export has its receptions.
- **Trigger:** copy a stopped folder, as before an upgrade or a retention. Start the original again. Then
  `skywatch export receptions --dir COPY`.
- **Expected:** the copy's receptions, or an error that its ports are in use.
- **Got:** exit 0, and the original's data: 627 receptions where the copy holds 316. By reading, `replay` and `backup` do
  the same, and a command such as `retention --dir COPY` changes the original.
- **Cause:** the copy has the same ports and password. `_storage_running` (`cluster/supervision/stopped.py`) takes the
  copy's own lock and starts its storage nodes, but never checks that the ports are free, as `run_host` does. So `connect`
  reaches the original's servers.
- **Runs:** it showed in both of two runs. The control, with the original stopped, passed.
- **Script:** `tests/finds/admin/copy-exports-the-original.py`
