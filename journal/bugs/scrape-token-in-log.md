# A scrape token with a Windows line ending was written to the supervisor's log

Found by an independent test of access.

**Cause.** aiohttp quotes the line that it cannot parse. [The same leak](token-in-gateway-log.md) had been cured on one server of two.

**Cure.** Both get their runner from `base/http_server.py`, which has the filter.

**Test.** `test_a_scrape_token_with_a_windows_line_ending_is_not_logged`.
