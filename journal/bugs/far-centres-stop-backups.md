# Between distant data centres, backups and exports gave up

Found by an independent test of the administrator's tools.

**How it showed.** With three data centres 0.24 s apart and six shards, `backup` and `export` said that no majority had answered in 30 s, in all four tries. Nothing was down.

**Cause.** One limit covered a loop that opened and fenced every log in turn. A fence must also win against the log's writer, which from afar can take many tries.

**Fix.** Logs that do not refer to one another are asked together: a generation's shards, their checkpoints, and all reception logs. Each such round has 300 s (history/archive/ends.py), and its failure no longer blames the majority.
The command still ends within about 30 s if the majority really goes.

We first kept 30 s for each round. The same scene then passed in all four tries, in 18 to 31 s. But that left little slack, and a lost race is an answer, so the limit was raised. On busier cores the four then took 25 to 60 s.

**Still open.** In that scene `status` failed just after both backups, and many statuses had a flag, though no verdict took over 5 s. The fences probably cost distant writers their turns. That is untraced.

A backup also starts again if a log is trimmed while it takes the ends, and gives up after 20 rounds, keeping the earlier backup. A busy cluster trims about every 30 s, so ends that always take longer would stop it.
Only a simulation has shown that: `test_a_backup_ends_though_a_trim_comes_in_every_round` is expected to fail. Letting a spoiled round copy what is left did not help, since the next trim passed that too.
Untried: copy entries while the ends are being taken, and drop those beyond them.

**Test.** `test_many_distant_logs_take_no_longer_than_a_few` in tests/history/archive/test_backing_up.py.
