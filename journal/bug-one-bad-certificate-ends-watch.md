# One gateway's expired certificate ends `watch`, though another gateway is sound

Open. Rank 2. Found by an independent test of the clients.

- Promise: the client leaves a dead gateway and resumes on the next.
- Trigger: three `serve` machines have public certificates, and one has expired. A gateway reads its
  certificate only at its start, so a renewal with no restart does the same. `watch` is on the sound
  gateway, which is killed and comes back.
- Expected: `watch` reports the bad gateway, and goes on trying the others.
- Got: exit 1, "certificate has expired", and no more alerts. `status` passes throughout, though
  operators can use only one gateway. `asterix` and the Python client share the code.
- Cause: `_reason` in `client/client.py` raises `RefusedError` for one address's TLS error.
- Fix idea: give up only if every address has refused before any stream was live. Let `status` raise an
  alarm for a public certificate that is near its end.
- Runs: showed 2 of 2. The control, with valid certificates, passed 1 of 1.
- Script: `tests/finds/clients/one-bad-certificate-ends-watch.py`.
