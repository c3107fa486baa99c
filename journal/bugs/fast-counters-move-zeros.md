# Counters at 20 MHz made sound counters' times a second early

Found while [switching off estimators](../what-each-estimator-earns.md#wrong-rates). With a third of the counters at 20 MHz and no fault, 8,275 of 74,410 messages in eight worlds were `sent` and over 1 s early. With half at 24 MHz, 13,822 were.

**Cause.** Intake takes about 4 s to find a wrong rate. Meanwhile the fast counters were coupled to sound ones, and their arrivals pulled the group's level down by 0.67 s each second. A level does not rise again for two minutes.

| they were coupled because | now |
| --- | --- |
| One message fitted both zeros. But a zero that arrivals have just given fits for a moment, at any rate. | Neither zero may be young. That alone cured 24 MHz. |
| Three messages in a row agreed to 4 ms. Busy receivers share three within 12 ms now and then. | They must span 50 ms. That cured 20 MHz. |

A span of 200 ms did too, but feeds that run at half pace from the start then got their first level too late: 333 proven times where there had been 421.

The change moved seed 70667 over a threshold. All its counters step in a queue, and three feeds that had just redialled passed for prompt, and gave a level that was 1.9 s late. The others' lags belied that level,
so a level is now doubted while several members have more lag than it allows.

Tests: tests/core/engine/test_wrong_rates.py.
