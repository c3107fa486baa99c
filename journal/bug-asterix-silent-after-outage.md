# After an outage of its line, `asterix` stays silent while it fetches verdicts that it will drop

Open. Rank 2. Found by an independent test of the clients.

- Promise: verdicts come within 5 s again 20 s after any repair. `asterix` sends none over 10 s old.
- Trigger: the line to the gateway, which carries 1.5 times the stream's rate, is cut for 45 s.
- Expected: reports again at once, as from a new `asterix`, which sent one after 1 s.
- Got: no report for another 70 and 73 s. The silence grows with the outage.
- Cause: `cli/asterix.py` uses `Client.verdicts()`, which always resumes from its last id, and
  `live_blocks` then drops all that is over 10 s old. By reading, an outage that outlasts the logs
  gives 410, which ends the program.
- Fix idea: start from now when the last status is over 10 s old, or on 410.
- Runs: showed 2 of 2. The control passed 1 of 1.
- Script: `tests/finds/clients/asterix-silent-after-outage.py`.
