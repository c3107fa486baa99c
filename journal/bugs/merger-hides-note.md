# An event's note could not be found once the event merged

Found by an independent test of the console. A note was saved on a spoofing event, which then merged into a jam. No listed page had the note.

**Cause.** Notes go by an event's id, and nothing led back from the heir.

**Fix.** The gateway's index keeps mergers, and an event's page shows the notes of all its parts. A mark is not inherited, since the jam is news.

**Test.** `test_an_events_note_is_shown_on_the_jam_that_it_merges_into` in tests/live/console/test_jamming.py.
