# An aircraft that took off in a spot, on an address in use, got an incident

Found by the [fault checks](../fault-checks.md).

**Cause.** Its first messages looked like the other aircraft's leap into the spot, which convicts at the second message.

**Fix.** A leap counts there only once it has lasted 1.25 s, and the track that it left has been silent throughout. Such a spoof is alerted a second later.
At first only a leap to another height waited, and a twin at the same height still got a confirmed incident.

Test: `test_a_take_off_in_a_spot_is_no_jump_while_its_address_goes_on_elsewhere` in tests/core/engine/test_witnesses.py.
