# Without clocks, an aircraft that is heard through a duct gets an incident

A tested limit, and no cure: the incident is [never confirmed](../confidence.md), and its evidence names this cause. What is left of [ducting](ducting-opens-incidents.md), which clocks now acquit.

Six receivers hear honest airliners 650 to 770 km away, and nothing times them. A spoofed aircraft near those receivers, claiming such a place, has the same hearers.
Only that many aircraft are heard so at once tells a duct, and a regional attack has that too. Excusing it would hide the attack that matters most, so nothing was built.

Test: `test_a_duct_convicts_nobody_with_clocks_and_confirms_nothing_without` in tests/core/engine/test_ducts.py.
