# A starved machine kept its lanes, its clients and its duties

The benchmark of the whole `world` found it. One storing machine lost 56% of its time, and the p99 was 22 s with no other fault.

**Cause.** There were [five gaps](../slow-machines.md#slow-hosts-at-full-size): in who may be called slow, in what is measured, and in what then moves. That run's logs were not kept, so we do not know which it met.

**Fix.** A server's own answers are timed, bursts add up, and slow machines that compute do not count against one that stores. Its keeper gives up all its lanes, requests go round it, and a standby dispatcher relieves one that loses ground.

**Tests.** tests/storage/log/test_slowness.py, test_abdication.py and test_duty.py, and tests/live/delivery/test_takeover.py.
