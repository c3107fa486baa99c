# A pulsing jammer stopped every alert

An independent test of the limits found it. A jammer pulsed over 3,017 aircraft for 140 s. From 120 s on, no spoof elsewhere was alerted, and that was still so 19 minutes after the jammer had stopped.

**Cause.** Each pulse is a spell, and an ended spell was kept for 30 minutes. Every look at the events walked all of them, on the loop that saves alerts. At 40,000 spells a look outlasted the duty's heartbeats, so the two dispatchers deposed each other over the same input.

**Fix.** There are two, and either passes the first test.

- Events keep only each aircraft's first and newest spell under one effect, and those of the last 15 s (`Dispatcher.spent`). The same rule bounds the checkpoints.
- That work runs in [a process of its own](../the-watcher.md).

A reading of the code found three more costs that grew. The census was trimmed only while some spell was followed, which leaked 40 MB an hour for 2,000 aircraft. Each event listed every other event's members in each look. An event's counts united all the aircraft that it had ever had, at each new member.

**Tests.** tests/live/delivery/test_bounds.py counts the work, and `benchmarks/dispatcher_soak.py` times it. With the first fix alone, the run that showed it alerted all 38 spoofs in 1.8 to 2.8 s.
