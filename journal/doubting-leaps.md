# Doubting a time that leaps ahead

[Starved feeders](bugs/starved-feeders-misdate.md) gave wrong `after_seq`s, pairs out of order and runs of late verdicts. Nearly every row that we traced began alike. One message was dated by its arrival,
because a copy had lost its lag, and it took a `seq` at that time. Most such messages also had one copy with the right lag, which lost to the wrong one, since a lone long lag may be a clock that jumped back.

So a leap in time now needs two sound feeds, or its place, to bear it out (`sequencing/leaps.py`).

## What each rule gained alone

50 receivers and 120 aircraft with spoofs, from a cold start and with no second looks. The rules were chosen on seeds 21 to 23. These are the sums of seeds 31 to 33, from a throwaway script.
In **stall**, all feeds stall for 40 s and stay that far behind: 100,300 messages. In **redial**, all are 2 to 41 s behind, and a third redial every 30 s to nodes that know nothing of them: 127,000 messages.
Each cell is stall; redial.

| | wrong `after_seq` | out of order | numbered, and dated over 5 s out | late verdicts | judged twice | spare repeats |
| --- | --- | --- | --- | --- | --- | --- |
| before | 188; 1,667 | 3; 120 | 711; 10,924 | 13,148; 51,673 | 13; 10 | 31; 417 |
| one long lag is believed | 175; 923 | 4; 42 | 547; 5,761 | 11,719; 43,337 | 13; 7 | 31; 383 |
| its place dates it | 162; 1,327 | 3; 70 | 369; 9,644 | 10,462; 45,022 | 17; 48 | 31; 405 |
| no `after_seq` by time alone before such a message | 0; 201 | 3; 120 | 711; 10,924 | 13,148; 51,673 | 13; 10 | 31; 417 |
| with no lag, no `seq` ahead of a queue | 140; 1,033 | 3; 28 | 563; 8,832 | 13,035; 47,542 | 13; 13 | 31; 423 |
| those four | 0; 129 | 2; 20 | 259; 5,341 | 10,095; 40,086 | 16; 96 | 30; 390 |
| those, and doubt passes to the next message | 0; 73 | 2; 22 | 254; 3,804 | 10,097; 41,769 | 14; 94 | 30; 392 |
| alone: repeated bytes that come together are one message | 188; 1,602 | 3; 111 | 712; 9,839 | 13,120; 50,916 | 0; 8 | 1; 40 |
| all, mended as below | 0; 80 | 2; 18 | 248; 3,655 | 10,127; 41,626 | 0; 9 | 1; 27 |

Aircraft alerted went from 29 to 32, and from 42 to 42. No run alerted an honest one. Bytes short of a verdict went from 3 to 4, in redial.

With all the rules, redial still judged 69 messages twice. Rightly dated messages now fell inside false spans of recurrence, where coming together did not count. It now counts for bytes with one known sending.
So the last row is not fresh for that column.

## What it costs

- Right `after_seq`s fell from 700 to 303 in redial. With a node cut off on a coast they fell from 5,106 to 5,075, before the rule was narrowed as below.
- Delays that swing by 20 s gained nothing: on seeds 21 to 23, 13 judged twice against 11, 9 out of order against 6, and 36 aircraft alerted against 40.
- With prompt feeds, late verdicts did not change on a coast or with no clocks. With a clock fault a minute they went from 24 to 27 in 102,000.

## What failed

- **Dating any lone message by its place.** A frozen claim that one receiver heard after a gap was dated up to 34 s early, with no fault at all. A counter or a queue must now agree.
- **Doubting every gap that a lone copy ends.** One aircraft lost all 60 of its right `after_seq`s, which broke the 80% of test_promises.py. One sound counter is now enough.
- **No `seq` ahead of a queue for counted copies either.** It gave fewer pairs out of order in redial (11 against 14), but more messages misdated where delays wander (345 against 199).
- **Trusting any counter that heard old bytes after the last numbered message.** That takes the order of `seq`s for true. Where it was not, 49 messages in 129,500 were judged twice, against none. It now needs sure times.
