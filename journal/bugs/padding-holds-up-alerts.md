# Padding for proxies held up alerts on a thin line

Found by an independent test of our cure for [two proxies](streams-pause.md), and never released. Behind one stock nginx a quiet alert
stream had grown to 16 kB/s. On a line of 64 kbit/s all 10 alerts came late, by up to 36 s and growing, under `: ok`.

We had measured that traffic and thought it cheap. But the queue forms in the proxy, where the gateway cannot see it. That padding is gone, and a [leaner one](streams-pause.md) fits that line.

Test: `test_padding_fills_a_proxys_buffer_each_second_and_fits_in_64_kbit_s` in `tests/live/gateway/test_streams.py`.
