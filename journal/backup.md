# Backing up a running cluster

Copying a storage node's folder is the obvious backup, and the worst: an old copy of a replica is
exactly what can vote acknowledged data away, and it is tied to the servers' names. JetStream's own
stream snapshots avoid that, but a log is two streams, and the logs refer to each other, so
snapshots taken one after another do not fit together. Neither was built.

The backup reads entries like any other reader, into SQLite, and the restore appends them under the
same numbers in a new cluster, on any machines. One SQLite transaction makes an update all or
nothing, so the same folder can be refreshed every few minutes.

No pause is needed, because references only point upstream: an alert names a tick, a tick names a
checkpoint, a model and receptions, and those name rows of the registry. Taking each log's end in
that order gives a state that the cluster could have crashed in. Trimming is the other half. Logs
are trimmed behind their readers, so each log's start is taken before any end; if a trim overtakes
the copy, the round is repeated, and keeps what it already has.

On restore the registry is written last, as one entry. Every node waits for that entry before it
opens a log, so the other machines need to know nothing of the restore, and an interrupted one
carries on at the next start.

The new cluster gets a new identity on purpose. Alerts after the backup are gone and their numbers
will be used again, so a client that kept its old cursor would silently skip new alerts.
