-- What feeders sent of one slice's aircraft. `bytes` is a hash of a frame, which stands in for it to save memory.

create table exported as
select id, server_time, hash(frame) as bytes, hash(receiver, frame, coalesce(clock, 0)::bigint, signal::int) as copy
from receptions where mine(frame[2:4]);

-- A copy that was meant for two connections is owed whatever became of either, unless two ingest nodes were harmed at once.
-- `nodes` are the ingest nodes that it was written to: `first_nodes` at once, and the rest `twin_later_s` later.
-- `got` says how far it went: 0 if the feeder dropped it itself, 1 if only the feeder's kernel had it when the
-- connection closed, 2 if it reached a node in the second before that crashed, and 3 if it reached one for sure.
-- Some decoders report a frame twice with one counter value, and that is one reception.
create table copies as
with risks as (select began - 5 as since, ended + 20 as until from periods where several and bit_count(sick) > 1),
risky as (select list(struct_pack(since, until)) as spans from risks)
select copy, any_value(bytes) as bytes, any_value(receiver) as receiver, count(written)::int as sent,
    if(bool_or(counted), 1, sent) as distinct_copies, not bool_or(counted) as counterless,
    count(server_time)::int as recorded, least(count_if(safe), distinct_copies)::int as owed,
    min(written) as written, min(twin_later_s)::float as twin_later_s, bit_or(first_nodes)::smallint as first_nodes,
    min(server_time) as server_time, bit_or(nodes)::smallint as nodes, max(got)::tinyint as got
from (
    select hash(printf('rx%05d', receiver), frame::blob, clock, signal::int) as copy, hash(frame::blob) as bytes,
        receiver, clock != 0 as counted, written, coalesce(a.bit, 0) | coalesce(b.bit, 0) as nodes,
        coalesce(a.bit, 0) as first_nodes, twin_later_s,
        case when written < greatest(a.unsafe, b.unsafe - twin_later_s) then true
            else given and not alone and coalesce(len([1 for span in spans if written between span.since and span.until]), 0) = 0
        end as safe,
        greatest(how_far(written, a), how_far(written + twin_later_s, b)) as got,
        null::double as server_time
    from 'sent-*.parquet' s
    left join links a on s.part = a.part and s.connection = a.number
    left join links b on s.part = b.part and s.twin = b.number
    cross join two_connections cross join risky
    where mine((frame::blob)[2:4])
    union all
    select copy, bytes, null, null, null, 0, 0, null, false, 0, server_time from exported
)
group by copy;

-- A simulated aircraft may have one of a flood's addresses. It then shares it with another flight.
create table transmitted as
select hash(frame::blob) as bytes, printf('%06x', aircraft) as aircraft, flight, time, episode, error_km,
    true_lat, true_lon
from 'messages.parquet' where mine((frame::blob)[2:4])
union all by name
select aircraft, -1 as flight from flooded;
