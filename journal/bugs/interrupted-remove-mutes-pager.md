# An interrupted `webhooks remove` left an Alertmanager "in force", and never paged

Found by an independent test of paging. Adding the address again succeeded, and a new spoof got no page.

**Cause.** `remove` first turns off every kind of page, so that those that stand are ended. `add` keeps a known address's settings, and so kept that.

**Fix.** An address that takes nothing is added as a new one would be, with its other filters, and `webhooks list` says "takes nothing". Catching the interruption would not have covered a kill.

**Test.** The last of tests/cluster/test_edits.py.
