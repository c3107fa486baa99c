# Two consoles' notes overwrote each other

A lead from an independent test of the console.

**Cause.** The console read the saved note, asked whether to replace it, and then wrote its own. A colleague's note in between was lost unseen.

**Fix.** A mark can name the note that it `replaces`. The gateway appends only if the ledger has not moved since it compared them, and otherwise answers 409. The console keeps the draft.

**Cost.** A gateway of an earlier release refuses the new field, so during an upgrade a note may have to be saved again.

**Tests.** `test_of_two_notes_that_replace_the_same_one_only_one_is_saved` in tests/live/gateway/test_marks.py, and the last in tests/live/console/test_notes.py.
