# A stream that resumes by its acks starts again from alert 1, if the ledger is trimmed meanwhile

Open. Rank 2. Found by an independent check of clients' records.

- **Promise:** without `Last-Event-ID` the alert stream starts after the last alert acknowledged on any gateway, and each
  alert is delivered once.
- **Trigger:** a gateway is paused for 0.4 s while a client connects to it. Meanwhile the other gateway saves an ack, of
  any operator, that is a 1,000th entry of the ledger of acks.
- **Expected:** after an ack of alert 174, every stream starts at 175.
- **Got:** one or two of about a hundred streams start at 1, and are sent every old alert again.
- **Cause:** `Readable.latest` in `storage/log/log.py` reads `last()` and then `first()`. If an append and a trim land
  between the two, `last < first`, and it says that the ledger is empty. `Cursors.get` then finds no cursor. Webhooks'
  cursors are read the same way, and there a missing one can skip alerts; that was not tried. So are the logs' ends in
  `export` and in a reshard.
- **Runs:** it showed at the first trim in each of two runs with 12 clients, and in none of three trims with 4. The
  control, which pauses at the 990th ack, passed five pauses.
- **Script:** `tests/finds/record/trim-forgets-acks.py`
