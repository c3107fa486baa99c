-- What feeders sent. tables.py makes `faults`, `crashes`, `outages`, `flooded` and `regions`.
-- `bytes` is a hash of a frame, which stands in for it to save memory.

create macro excused(t) as exists (
    from faults f where not f.harmless and t between f.began - 5 and f.ended + 20
);

create table connections as from read_json('connections-*.jsonl', columns = {
    part: 'int', number: 'int', receiver: 'int', address: 'text',
    opened: 'double', closed: 'double', stuck_since: 'double'
});

-- What a feeder wrote from `unsafe` on may be lost: the feeder itself gave up on it, or it was
-- the last second before its ingest node crashed.
create table links as
select part, number, coalesce(least(any_value(stuck_since), min(k.time) - 1), 'inf') as unsafe
from connections c left join crashes k
    on k.address = c.address and c.opened < k.repaired and coalesce(c.closed, 'inf') > k.time - 1
group by all;

create view exported as
select id, server_time, hash(frame) as bytes, hash(receiver, frame, coalesce(clock, 0)::bigint) as copy
from 'export.parquet' where receiver != getvariable('flood');

create table copies as
select copy, any_value(bytes) as bytes, count(written)::int as sent, count(server_time)::int as recorded,
    count_if(safe)::int as owed, min(written) as written, min(server_time) as server_time
from (
    select hash(printf('rx%05d', receiver), frame::blob, clock) as copy, hash(frame::blob) as bytes,
        written, written < unsafe as safe, null::double as server_time
    from 'sent-*.parquet' s join links l on s.part = l.part and s.connection = l.number
    union all
    select copy, bytes, null, false, server_time from exported
)
group by copy;

-- A simulated aircraft may have one of a flood's addresses. It then shares it with another flight.
create table transmitted as
select hash(frame::blob) as bytes, printf('%06x', aircraft) as aircraft, flight, time, episode, error_km
from 'messages.parquet'
union all by name
select aircraft, -1 as flight from flooded;
