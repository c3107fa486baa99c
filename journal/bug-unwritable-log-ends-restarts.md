# Once the supervisor cannot write its log, a node that dies is never started again

Open. Rank 2. Found by an independent test of the administrator's commands.

- **Promise:** `up` and `serve` restart a node that dies, and `start NAME` starts a stopped one.
- **Trigger:** the supervisor's standard error stops taking writes: it is a file on a disk that has filled, or a pipe
  whose reader has gone, as with `skywatch up 2>&1 | tee up.log`. Then any node dies.
- **Expected:** log lines are lost, as the nodes' own are, and the node is restarted.
- **Got:** the node stays `stopped`. `skywatch start` answers "did not start", and nothing says why. Only a restart of
  the whole machine helps.
- **Cause:** `base/log_format.py` uses structlog's `WriteLoggerFactory`, which raises `OSError`. In
  `Child._keep_running` (`cluster/supervision/processes.py`) "node ended" raises, so does the handler's own line, and
  the task ends unseen. By reading: the same raise in `_watch` or `_announce` (`host.py`) ends the supervisor, so the
  alarm about a full disk can stop the machine; and a storage node that is stopped for a full disk does not come back.
- **Runs:** it showed in each run, with the pipe and with the full disk. The control passed.
- **Script:** `tests/finds/admin/unwritable-log-ends-restarts.py`
