# A receiver that is no longer taken from its hub is told to check its antenna

Open. Rank 3. Found by an independent test of the clients.

- Promise: `/v1/receiver` says whether a receiver is used and what to fix, also behind a hub.
- Trigger: `hubs add` takes a receiver off the list of a hub that stays connected.
- Expected: `disconnected`, as it says once the hub has dialled again.
- Got: `used: yes` 20 s later, though all its frames are dropped. After 70 s: "It is connected, but
  sends no aircraft's position [...] check the antenna". `hubs list` gives 1 enrolled and 2 heard.
- Cause: `live/ingest/cutter.py` closes a hub's feeds only with its connection. By reading, the same
  holds for a volunteer who stops feeding the hub.
- Runs: showed 2 of 2. The control, in which the hub dials again, passed 1 of 1.
- Script: `tests/finds/feeders/hub-page-says-connected.py`.
