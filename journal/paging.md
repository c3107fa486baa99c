# Pages: compute what should stand, save what was sent

**Problem.** An independent test of the connectors found six bugs in paging within an hour, and a reading against Alertmanager's source found three more. They had one cause. A sender decided message by message, from three
things that could disagree: the message, which may be old; the dispatcher's newest state; and its own unsaved memory of what it had paged. A new sender guessed that memory, by taking all that went on as paged.
We had [turned down saving it](bugs/page-never-resolved.md), as "a second record that can disagree", and posted every end instead. That was wrong: Alertmanager ignores a needless end only while nothing else in its group fires.

**Decision.** Each address has a *book*, in a ledger of its own (`paging/books.py`). One task for the address reads its three kinds of message up to the newest, works out which pages should stand, saves how the book must change, and only then posts.
So a page can be posted twice, but never posted and then forgotten. There is no rule for resuming: a successor, a new address and a changed filter all just find a book that differs.

| option | why not |
| --- | --- |
| Compare the book with the present state alone, and read no messages. | An incident that opens and closes during an endpoint's outage would never be paged. The state forgets it after ten minutes, and a 410 can last for weeks. |
| Keep the books beside the cursors. | Each entry there holds every cursor, so each page would write every address's pages. Books are saved as changes, and rewritten only when the ledger has twice the lines in force. 0.6 also reads that ledger during an upgrade, and ignores the new one. |
| A planner and a poster, as two tasks. | The cursors already keep every message while a post is retried, so nothing needs to be planned meanwhile. |
| Never end a lone page when its incident joins an event. | It is three lines simpler, but 0.6 resolves it, and two pages would stand for one attack. |

These were weighed by reading, and only the chosen one was built.

**Ends at Alertmanager.** Two needs seemed to conflict. Its makers ask clients to repeat an end for five minutes, since a restart loses one that has not yet been told. But an end that is repeated after other news is new to its group again, and notifies again.
Posting the *whole* book every time meets both: whatever notifies already carries every recent end, so a later repeat adds nothing. We had first meant to repeat only the last end.
An end is dated at its page's start. Alertmanager then replaces the page and does not merge with it, so a skew of clocks can delay an end by that skew, where it used to add a day.

**A victim that outlasts its event** used to stay covered by a page that had said "It has stopped". Paging every open incident at an event's end would page for all that are merely unheard. So it takes a suspect verdict after the end.

**The check.** tests/live/delivery/test_pager.py makes random histories with events, strays, late joiners, incidents that close as they open, and gaps. It follows each with random filters, a random time of adding, outages of up to 200 s, and crashes before and after a post.
What should stand is worked out from the history's truth, and not from its messages. 300 fresh seeds pass for each format. A second test posts such histories to a real Alertmanager, with skews from -30 s to 3 s.

**Cost.** A page now waits for two writes to ledgers, and up to a quarter of a second for its sender's next turn. Addresses share writes. At the upgrade from 0.6 the books are empty, so what goes on then is paged once more.
A standard address with filters costs two writes for each incident that it is posted. One with none costs nothing.
