# Lining up whole streams in `export`

## The problem

With no counter, `export` compared the copies of one frame's bytes at a time, by their [stamps](stream-stamps.md). Each new way of changing connections had needed another rule, and the last two
[traded drops for doubles](bugs/sparse-streams-misexported.md). One frame that a line leaves out also spoils the next 13 stamps, so a line that lacked a tenth had most of its repeats doubled.

## The design

Rows with no counter are now merged by receiver. Ids go by shard, but each row gives the stamp of the next, so stamps restore a connection's exact order. We had believed that order to be lost.
Two streams are then aligned by a beam search, with one score: rare pairs count for a line-up, and rows that a connection must have left out count against it.
So a repeat at a redial no longer passes for a copy, since the rows around it do not pair.

A selection of aircraft has no whole streams, nor has a receiver with two million rows or more. They go through the same search, an aircraft at a time.

## What it gains

Each of 700 fresh seeds drew a receiver's sky: 1 to 20 aircraft that fly, freeze, wobble or loop, of which 5% to all is heard, with writes every 0.01 to 1 s. A third have constant levels.
Each sky went through 20 plans of connections. Cells are dropped / doubled, of about 280,000 receptions a plan.

| plan | 52931e26 | whole streams |
| --- | --- | --- |
| two connections, up to 20 s apart | 0 / 1,510 | **50** / 192 |
| a redial from a path up to 2.4 s slower | 41 / 0 | 9 / 0 |
| from one 3 to 12 s slower | 2,213 / 0 | 851 / 0 |
| equal paths overlap by 1 s | 17 / 982 | 0 / 93 |
| two redial in turn | 29 / 5,304 | 0 / 437 |
| a move to a paused node | 215 / 3,648 | 49 / 182 |
| a move from one | 131 / 1,546 | **167** / 464 |
| both paused | 0 / 1,528 | 0 / 0 |
| both paused, and each lacks a tenth | 182 / 150,349 | 77 / 747 |
| all 20 plans: 5.6 million | 3,474 / 444,198 | 1,566 / 25,370 |
| those whose levels vary: 3.8 million | 393 / 302,055 | 129 / 5,728 |
| a quarter of the aircraft at a time, on 200 seeds | 834 / 139,880 | 783 / 122,655 |

Of the 14,000 runs, 95 drop more than before and 174 double more. The worst are skies in which every aircraft is frozen or loops and nearly every frame is heard, nearly all at a constant level. Such a stream fits itself a lap later.

## Cost

Merging a million rows of counterless pairs took 3.5 s on one core, from about 2. They also pass through temporary files once more. A first export that needs the search compiles it for about 20 s.

## What failed

- **Using it for unstamped rows too.** Their order within a sweep is unknown. A move from a paused node dropped 3,949 where it had dropped 683. They keep their line-up, and 2,000 runs gave the same counts as before.
- **Aligning several aircraft of an incomplete stream together,** and pairing what was left within each sweep. Drops doubled, from 756 to 1,469.
- **A small reward for every pair while both connections exist.** Streams that run in circles then took the longest line-up, and a first version dropped twice as many as the old code. A tie now goes to the shorter.
- **Pairing any bytes that each stream has once.** On lines that leave frames out, a wobbling aircraft lost up to 4 of 1,200.
- **Asking that rows out of line came 2.5 s after both connections opened.** A new connection that had its frames in another order then doubled its first. An aircraft that never repeats its bytes is now paired by time alone.
  On 400 further seeds, with four more plans of gaps and brief connections, 9,272 dropped and 256,151 doubled at 52931e26 became 3,094 and 17,276, of 3.9 million.

## The rules of an export in 0.6

A reception that came on two connections is exported once, with its first `server_time` and the id
that its verdict names. If verdicts name both ids, as when one copy came over ten minutes late, both
are exported. Rows of one receiver `id` are one reception if they have the same bytes and counter. With no
counter, [stamps](../docs/ingest.md) restore each connection's order, and the streams are lined up by their bytes, levels and times.
That is done an aircraft at a time, and less surely, in a selection of aircraft, for a receiver with two million rows or more, and for rows with no stamps.
In doubt both rows are exported, as with a quiet feed's first rows on a connection that may have opened after the other had carried them.
A repeat can [pass for a copy](bugs/sparse-streams-misexported.md) if a feeder that hears nothing else changes its connection or leaves frames out.
So no merged row is thrown away. `logged_ids` and `logged_times` list the id and `server_time` of every row that was taken for the reception, and are null if there was only one.
If the verdicts on an undated backlog's repeats name copies that are named on the other connection too, those ids go to the copies that only the backlog had.

Periods that meet have each reception once. Only if two connections put its sending over 10 minutes apart can it be in two.
So `export receptions` also reads the ten minutes on each side, and needs temporary room for them.
Late data can be in any later segment. The catalogue notes how far back each 128 of them reach, so a selection looks only at those that reach its period, and at all that an earlier release wrote.
