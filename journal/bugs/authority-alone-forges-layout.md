# The authority's key alone could give a machine a layout

**Cured** before any release. Found by a tester's reading of the supervisor's port.

**How it showed.** A certificate for a name that the cluster had never had was enough to post a layout. One that said that the machine had been removed would end it, so whoever had `ca-key.pem` could stop every machine.

**Cause.** An [old folder](old-copy-runs-own-cluster.md) must believe machines that were added after it, whose keys it cannot know. It took the authority's signature for proof of that.

**Fix.** Such a caller must also seal the layout with the supervisors' password, which every folder has and which is never rotated. The seal is an HMAC, so the password is not sent. A removed machine has that password, but its name is known, and was refused already.

**Left.** Any certificate of the authority may still read the layout, which has addresses and no secrets. A holder of the key who can also answer at a machine's address is believed, as before. The key together with any folder, even one from before a rotation, can post a layout; replacing the authority ends that.

**Test.** `test_the_authoritys_key_alone_changes_no_layout` in tests/cluster/test_old_folders.py.
