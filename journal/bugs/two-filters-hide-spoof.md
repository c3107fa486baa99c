# Two filters together hid a confirmed spoof

**Cured.** Found by an independent test of the connectors. With `--no-updates` and either `--no-unconfirmed` or `--min-offset-km`, an address was posted only the `closed` of a drag that was confirmed and 10 km out.

**Cause.** One filter dropped `opened`, and the other dropped the `updated` that stood for it. Each judged one alert alone.

**Cure.** [The book of what was sent](../paging.md) says which incidents the address has heard of. The first alert that matters is always posted, and so then is the end.

**Test.** `test_filters_leave_out_alerts` in tests/live/delivery/test_paging.py.
