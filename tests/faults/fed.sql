-- What feeders sent of one slice's aircraft. `bytes` is a hash of a frame, which stands in for it to save memory.

create table exported as
select id, server_time, hash(frame) as bytes, hash(receiver, frame, coalesce(clock, 0)::bigint, signal::int) as copy
from receptions where mine(frame[2:4]);

create table copies as
select copy, any_value(bytes) as bytes, count(written)::int as sent, count(server_time)::int as recorded,
    count_if(safe)::int as owed, min(written) as written, min(server_time) as server_time
from (
    select hash(printf('rx%05d', receiver), frame::blob, clock, signal::int) as copy, hash(frame::blob) as bytes,
        written, written < unsafe as safe, null::double as server_time
    from 'sent-*.parquet' s join links l on s.part = l.part and s.connection = l.number
    where mine((frame::blob)[2:4])
    union all
    select copy, bytes, null, false, server_time from exported
)
group by copy;

-- A simulated aircraft may have one of a flood's addresses. It then shares it with another flight.
create table transmitted as
select hash(frame::blob) as bytes, printf('%06x', aircraft) as aircraft, flight, time, episode, error_km,
    true_lat, true_lon
from 'messages.parquet' where mine((frame::blob)[2:4])
union all by name
select aircraft, -1 as flight from flooded;
