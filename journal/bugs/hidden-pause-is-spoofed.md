# A pause in a spoof that only a backlog shows is part of its spell

**Open.** Found by an independent test of corrections. Spoofs from 44 to 63 s and from 85 to 97 s are one incident and two spells. With the pause hidden, they were one spell of 45 to 97 s.

**Cause.** A finding has only its episode's two ends. Spells are parted by 10 s of clean verdicts, and a look's own are never issued. For the same reason a spell whose recovery was hidden can end `unheard`.

**Next.** A finding must carry its clean spans, and the outcome must take them to the spells.

**Test,** expected to fail: `test_a_pause_that_a_backlog_hid_parts_two_spells_of_one_incident` in tests/core/engine/test_hidden_episodes.py.
