# The runbook's cure for a leaked folder leaves every webhook silent

Open. Rank 3. Found by an independent test of the runbook.

- **Promise:** a cure in the runbook works as written.
- **Trigger:** "Back up, and restore into a new cluster, which has new credentials. Renew the webhook secrets."
- **Expected:** operators are posted their alerts under the new secrets.
- **Got:** nothing is posted. `webhooks add` prints a new secret and no warning, and `status` passes with no alarm.
  `webhooks resume` then posts every held alert, so none is lost.
- **Cause:** a restored cluster holds its webhooks until `webhooks resume`. `restore` and the administration page say so,
  but this row of the runbook does not. Nor does it say that feeders and operators need the new addresses and `tls/ca.pem`.
- **Script:** `tests/finds/admin/leak-cure-holds-webhooks.py`
