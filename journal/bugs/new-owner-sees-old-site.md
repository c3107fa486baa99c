# A receiver's new owner was shown the first owner's home

**Cured.** Found by an independent test of the connectors. An id was revoked, and enrolled again 500 km away. The newcomer asked for an earlier day, and got the old site to six decimals.

**Cause.** The past was looked up by the public id alone, as it once was [for operators](reused-id-reads-predecessor.md).

**Cure.** A key shows only the site that its receiver had when the key was made, and later ones. That follows from the registry as it is stored, so it covers keys of 0.6 too. A restore merges the registry into one entry, so it also hides the sites before it, which is safe. Refusing the id again would not do: an administrator can give an id a new UUID, site and key without revoking it. The rest of `/v1/receiver` goes by the row, which never changes its place.

**Test.** `test_a_key_shows_the_sites_that_its_owner_has_had_and_no_earlier_owners` in tests/live/gateway/test_volunteers.py.
