# Keeping secrets in one place, and replacing them

Every machine's folder held the authority's key, so that any could enrol the next. One lost folder, or one removed machine's disk,
opened the cluster for ten years, and the only cure was a new cluster. A backup held webhooks' secrets.

Only the chosen options were built. The others were rejected on paper.

## Shutting a machine out

The controller finishes a removal, and heals, with no administrator present. So shutting out must not need the authority's key.

| option | outcome |
| --- | --- |
| Short-lived certificates | Something online must sign them, which puts the key back on a machine. A long outage would also end them all. |
| A new authority at each removal | Every operator and relay would need a new `ca.pem`. |
| A revocation list | It must be signed, and nats-server reads none. |
| **The layout lists each machine's key** | Kept. nats-server pins keys, and on a reload closes the connections of any that it no longer lists. Dropping a machine from the layout is then all that a removal does. A lost machine stays listed, so it can return. |

This also leaves the authority's key nearly powerless inside the cluster: a certificate that it signs opens nothing until its key is listed.
That matters for clusters of earlier releases, whose key has been on every machine. A removed machine may still ask for the layout, or it could not learn that it is gone.

## Rotating

| option | outcome |
| --- | --- |
| Restart the machines in turn, three times over | It moves every feeder three times, and a plain one with a single connection loses frames. |
| **Reload** | Kept. Storage rereads its configuration on a signal. Python's listeners pick their certificate in each handshake, and clients read theirs at each connection. |

A server has one password for a user, so each password gets its own user. A route can have only one password, so routes under TLS now have none. It
guarded nothing, since it lay beside the key. The clients' password is kept, and rotates with the keys.

The last step closes connections that were made with the old key or password. Done everywhere at once it would cut every route together, so it is done
one machine at a time, and is then a short fault of one machine. All the old passwords go first, and then the old keys. The next table is from before that split.

Three machines as processes shared three cores with their load, over TLS. The 400 receivers each had one plain connection, and sent 8,900 receptions a second. That cluster was made by 9566138, and upgraded.

| | took | verdict p99; longest | `delayed`, `partial`, late verdicts, clients moved |
| --- | --- | --- | --- |
| the 15 s before | | 1.52; 2.37 s | none |
| first rotation | 9 s | 1.51; 2.94 s | none |
| second | 13 s | 1.61; 2.76 s | none |
| third | 10 s | 1.58; 2.31 s | none |

None of 750,986 receptions was missing. It has not been run at peak.

On six machines in three data centres, every rotation showed `partial`, and the longest verdict took 4.7-5.6 s. The split was a guess at a cure, and failed.
The cause was [a lost request for slices](bugs/rotation-shows-partial.md). With that repeated, four rotations of four showed no flag. They took 29-31 s, with a p99 of 1.39-1.56 s and a longest verdict of 2.5 s.
The split stays, though it costs about 5 s: the single loop showed `partial` once in four with a first form of the cure, and was not run with the last.

A webhook's new secret was refused by its handler until the operator had installed it. So the former one now signs too for a day, as Standard Webhooks allows.

## Backups

| option | outcome |
| --- | --- |
| Leave the secrets out | Every restore would make forty operators change their handlers. It is kept as `--without-secrets`. |
| A passphrase for the whole backup | It would be off by default, or break every scheduled backup. A run mends the earlier one, so the machine would hold it. |
| Seal to the authority's key | `up` has none, and a new authority would orphan old backups. |
| **Seal the secrets to a key of the backup's own** | Kept, with HPKE. The backup holds the public half, so only a restore needs the file. |

Sites are [still in a backup](bugs/secrets-spread.md).

## Rotating, as of 0.6

All machines admit the new keys, then all use them, and then the old are refused, one machine at a time. A second run takes over from one that is under way, which then fails.
A machine that does not answer `credentials authority` can also be replaced, with the new key. A backup's key never changes: for a new one, back up to a new place.
A webhook's former secrets, up to 20 of them, sign too for a day. `tokens scrape` fails if a machine has not learned of the new token in 30 s, and names that machine.
