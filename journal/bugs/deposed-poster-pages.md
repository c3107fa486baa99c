# A deposed dispatcher's poster paged an incident after its end

**Cured,** and never released. Found by an independent test of alerts. An address refused its pages, and the dispatcher alone was frozen for 28 s. Its successor posted the page and its end. At the thaw the old poster sent its page too, so that was Slack's last word.

**Cause.** A poster is on duty while its dispatcher asks it how it fares. A dispatcher that woke asked at once, before it had heard that it was deposed.

**Fix.** A dispatcher that finds it has slept for as long as a takeover needs ends its poster without asking. The next one begins from the saved record of what was sent.
Waiting a second before asking would have left the old page ready to go, wherever the successor took longer to be heard.

**Test.** tests/live/delivery/test_poster_link.py.
