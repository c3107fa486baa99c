-- Addresses that more than one transmitter used.
create table twins as select aircraft from transmitted group by all having count(distinct flight) > 1;

-- Messages with the same bytes, as from a frozen position, cannot be told apart from outside, so
-- they share a row. `repeats` were sent. `shown` is how many the record proves: the most that one
-- receiver with a counter has, leaving out any that ever had more copies than there were messages.
-- `allowed` is the most verdicts that they may have. Each counterless copy of repeated bytes may add one.
-- `plain` is one message, from an aircraft that shares its address with no other.
-- `nodes` are the ingest nodes that were sent a recorded copy within 2 s.
create table messages as
with sent as materialized (
    select bytes, any_value(aircraft) as aircraft, count(*)::int as repeats, min(time) as time,
        max(time) as last_time, min(error_km) as error_km, min(episode) as episode
    from transmitted group by bytes
),
heard as (
    select bytes, count(*)::int as copies, min(written) as written, min(server_time) as first_seen,
        max(server_time) as last_seen,
        bit_or(if(written + twin_later_s <= time + 2, nodes, first_nodes)) filter (written <= time + 2) as nodes,
        sum(recorded)::int as receptions, sum(recorded * counterless::int)::int as uncounted
    from copies join sent using (bytes) where recorded > 0 group by all
),
repeated as materialized (
    select bytes, receiver, repeats, sum(recorded) as recorded
    from copies join sent using (bytes) where repeats > 1 and not counterless group by all
),
echoing as (
    select receiver from copies join sent using (bytes) where repeats = 1 and bytes % 16 = 0
    group by receiver, bytes having sum(sent) > 1
    union select receiver from repeated where recorded > repeats
),
shown as (select bytes, max(recorded) as shown from repeated anti join echoing using (receiver) group by all)
select * replace (greatest(shown, 1)::int as shown), repeats = 1 and aircraft not in (from twins) as plain,
    if(repeats > 1 and uncounted > 0, least(repeats + uncounted, receptions), repeats) as allowed
from sent join heard using (bytes) left join shown using (bytes);
