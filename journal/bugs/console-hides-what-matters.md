# The console drew the eye to the wrong things

Found by an independent test of the pages in a browser.

**How it showed.** Old alarms flashed again with each new one, and ended jams came before a live gap. A gap's level was cut off, and a reload went back to a level at which it did not show. Finding a spoofed aircraft showed only its false place, under a label. The focus was lost on opening a page. A mark showed nothing while a gateway was frozen. The map had no towns.

**Cause.** These were separate oversights. The flashing came from a CSS animation, which starts again whenever its element is moved.

**Fix.** Only an alarm that came in the last 4 s has the animation, and what is over comes last. The tab keeps the level. A label goes on the side away from the claim. The focus moves to the view, and a mark says "Saving…" at once.

**Tests.** tests/live/console/test_attention.py, and the last in test_notes.py.
