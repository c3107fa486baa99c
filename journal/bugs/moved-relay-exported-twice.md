# What a counterless relay sent again was exported twice

Found by an independent check of every promise. In 4 of 7 runs with faults, 2 to 26 receptions of moving aircraft were doubled, mostly in runs of exactly 13, as `skywatch feed` or a hub moved to another node.

**Cause.** A connection's first 13 rows have short stamps, which prove nothing. They were merged only if both connections were open at once, and a relay opens the next after the last has ended. This is from a model: those clusters' logs were not kept.

**Fix.** The 13 positions after a row are as good a proof as the 13 before it. On 400 random plans with 1,742,011 receptions, doubled rows fell from 5,561 to 3,886, and dropped ones stayed at 1,120.

A connection's first rows still double if the old connection has under 13 after them. That belongs to [sparse-streams-misexported](sparse-streams-misexported.md), which is open.

**Test.** `test_what_a_relay_sends_again_on_its_next_connection_is_not_doubled` in tests/history/archive/test_stamps.py.
