# A second look's alert named the verdict of an honest message

**Cured.** Found by an independent check of clients' records. Four alerts named a message from 34 s before their spoof.

**Cause.** A verdict whose `time` was inside the spoof went first. A backlog's first, honest messages had arrived then, and its false ones only afterwards.

**Cure.** The verdict is chosen among those on the episode's own false frames.

**Test.** `test_a_look_names_a_false_message_though_an_honest_one_arrived_during_the_spoof` in tests/core/engine/test_hidden_episodes.py.
