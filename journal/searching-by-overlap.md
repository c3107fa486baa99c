# Searching by overlap

**Problem.** A search for a minute in the middle of a spoof found nothing, since the index went by the times of alerts. The same held for a long jam, which has two notices. Lost fixes could not be
searched at all. And a filter that a request did not know was ignored, or matched nothing. Each reads as an all-clear.

## Finding what went on at a time

Incidents, spells, area events and gaps each have a span for each operator. Whatever overlaps a window either begins in it, which any index finds, or was going on at its start.

| option for the second | verdict |
| --- | --- |
| An index on the end | Not built. An old window would scan all that came later. |
| SQLite's R*Tree | Not built. Its times are 32-bit floats, and its pages lie outside our checksums. |
| A row for each hour that a span touches | Not built. One that goes on would need a timer. |
| An index on the length's power of two, and then the start | Chosen. A span of under 2ⁿ s that covers a time began within 2ⁿ s of it, so 35 short scans find them all. |

Incidents and events are still paged by their alerts and notices, as programs expect. Each page adds those that overlap the window and have none in it.

An incident's span begins with its first false message, and not with its first alert. Otherwise a spoof that a second look found would be missing from the minutes in which it happened. The price is
that an incident can come again, as `opened`, in the page before its first alert.

`next` is a time, so an oldest-first page cannot tell a continuation from a new search. It therefore repeats the spells that go on across its start, and the client drops the repeats.

## Refusing what would be ignored

Checking in each handler had already failed: most of them read no query. Now the application lists the handlers that read one, and refuses any query for the rest. `read_query` refuses unknown, repeated and
empty parameters, whatever its struct says. A test sends every known filter to every route, and holds the answers against `openapi.yaml`.

A name that no aircraft could have is refused too. The old test that `' OR 1 --` finds nothing now expects 400. `/v1/traffic` takes no filters: refusing is as right as applying, and its answer is small.

## Measured

[The manual](../docs/api.md#searching-the-past) has the times for 30 days of spells. These are CPU times for 10,000 incidents of four alerts each, one or two runs each on a busy machine.

| | d751e578 | with spans and spells |
| --- | --- | --- |
| building the index | 3.3 s | 10.5 s |
| its size | 32 MB | 48 MB |
| a page of 5,000 alerts | 0.06 s | 0.05 to 0.09 s |
| one minute | 0.005 s | 0.003 to 0.009 s |

The added time goes to the spans, and to the spell that each alert now changes. It is felt only when an index is built afresh, as it is once after this upgrade.

## Cost

The index is never pruned. `python -m benchmarks.spell_search` gives these figures for 300,000 spells over
30 days, on one core of a busy 32-core machine:

| | takes |
| --- | --- |
| the 692 spells of one aircraft | 0.04 s |
| a full page of 5,000 | 0.4 s |
| building the index, of 400 MB | 270 s |
