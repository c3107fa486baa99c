# A spoof in a backlog opens no incident, if the aircraft had another up to a minute later

Open. Rank 2. Found by an independent check of clients' records.

- **Promise:** every well-heard gross spoof has an incident, and a late verdict opens one unless one covers its `time`.
- **Trigger:** ingest-0 is paused from 35 to 130 s. From 40 to 48 s four aircraft, heard then only by its eight receivers,
  claim to be 250 km or more away. After 37 s of honest flight they are spoofed again for 3 s, which the other node hears.
  Those incidents are cleared at 120 s.
- **Expected:** each aircraft's first episode opens an incident when the backlog is judged.
- **Got:** each has 13 or 14 late `suspect` verdicts that name no incident, and no alert tells of that episode.
- **Cause:** `follow` in `core/engine/incidents.py` takes the last incident to cover `_UNSEEN_S`, 60 s, before its
  `spoofed_from`, even where clean verdicts in between show a separate episode.
- **Runs:** it showed in each of two runs, for all four aircraft. The control, with no second episode, opened all four.
- **Script:** `tests/finds/record/late-spoof-before-incident.py`
