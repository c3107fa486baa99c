-- The record as tables. `faults`, `crashes`, `outages` and `regions` are made by tables.py.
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

create table transmitted as
select hash(frame::blob) as bytes, printf('%06x', aircraft) as aircraft, flight, time, episode, error_km
from 'messages.parquet';

-- Messages with the same bytes, as from a frozen position, cannot be told apart from outside, so
-- they share a row. `plain` is one message, from an aircraft that shares its address with no other.
create table messages as
with twins as (select aircraft from transmitted group by all having count(distinct flight) > 1),
heard as (
    select bytes, count(*)::int as copies, min(written) as written, min(server_time) as first_seen,
        max(server_time) as last_seen
    from copies where recorded > 0 group by all
),
sent as (
    select bytes, any_value(aircraft) as aircraft, count(*)::int as repeats, min(time) as time,
        min(error_km) as error_km, min(episode) as episode
    from transmitted group by bytes
)
select *, repeats = 1 and aircraft not in (from twins) as plain from sent join heard using (bytes);

create table received as
select client, event * 100000 + place as turn, received, v.id, v.aircraft, v.seq, v.revision, v.verdict,
    v.resolution_km, v.issued, v.lat, v.lon, v.incident, v.receptions,
    hash(unhex(v.frame)) as bytes, hash(v) as content
from verdict_events where v.aircraft < getvariable('flood_address');

create table verdicts as
select distinct on (id) * exclude (client, turn, received) from received;

-- When each message's first verdict reached each client that was keeping up. A message whose
-- first recorded copy was over 2 s on its way is promised no time.
create table waits as
select client, id, m.time, received, received - m.time as wait_s
from received join messages m using (bytes)
semi join (select bytes, min(seq) as seq from verdicts group by all) using (bytes, seq)
where revision = 0 and plain and m.written - m.time <= 2 and client not like '%.latecomer';

create table statuses as
select client, received, data.* from read_json('status-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'struct(delayed bool, lag_s double, time double)'
}) where client not like '%.latecomer';

create table alerts as
select client, split_part(client, '.', 1) as operator, event, received, data::text as content,
    (data ->> 'seq')::int as seq, data ->> 'incident' as incident, data ->> 'state' as state,
    data ->> 'aircraft' as aircraft, (data ->> 'issued')::double as issued,
    data ->> 'verdict_id' as verdict_id
from read_json('alerts-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', event: 'bigint', received: 'double', data: 'json'
});

create table incidents as
select incident, aircraft, min(issued) as issued from alerts where state = 'opened' group by all;

create table episodes as
select aircraft, min(time) as onset, max(time) as last from transmitted where episode >= 0 group by all;

create table refusals as from read_json('refusals-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'text'
});
