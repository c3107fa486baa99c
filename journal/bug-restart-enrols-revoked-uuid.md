# A restart of `up` enrols a revoked UUID again

**Open.** Found by an independent test of the feeders. One receiver was revoked with `receivers revoke`, and another's leaked UUID was replaced with
`receivers add`. Then their heights were corrected by a metre in the receivers file, whose `uuid` column was left alone, and `up` was restarted. Both old
UUIDs fed again and were recorded, and the volunteer's new UUID was refused. With the file unchanged, the commands hold.

It breaks "[a restart never undoes a command](../docs/administration.md)", and the promise that a revoked UUID is refused. The same page does say that
changed rows are applied, but nothing about the UUID had changed. Saving the file with fewer decimals changes every row, and so would undo every revocation.

`from_files` in cluster/edits.py digests the whole row, and applies the whole of a changed one. `from_hubs_file` leaves out rows whose UUID
`is_withdrawn`; `from_files` does not.

Script: `tests/finds/feeders/restart-enrols-revoked-uuid.py`.
