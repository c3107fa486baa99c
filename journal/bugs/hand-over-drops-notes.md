# Hand-over left notes out

**Cured.** Found by an independent test of the pages, in a browser. A note on an incident that had closed inside an open event was missing, and so was one on an event that had merged.

**Cause.** Notes were gathered from the cards, and neither has a card.

**Cure.** They are gathered from all that went on in the period, and from every part of each open event. A note on something that was over before the period began is still not listed.

**Test.** `test_the_hand_over_has_the_notes_on_every_part_of_an_open_event` in tests/live/console/test_watching.py.
