-- What operators received of one slice's aircraft.

create table received as
select * exclude (slice) from deliveries where slice = getvariable('slice') and aircraft not in (from flooded);

create table verdicts as
select distinct on (id) * exclude (client, turn, received) from received;

create view numbered as from verdicts where revision = 0 and not late;

-- When each message's verdict, late or not, reached each client that was keeping up. A message whose
-- first recorded copy was over 2 s on its way is promised no time.
-- `hidden` is one that only the harmed ingest nodes heard.
create table waits as
select client, id, late, m.time, received, received - m.time as wait_s, issued - m.time as issued_s, p.began,
    nodes & ~sick = 0 or (sick = 0 and bit_count(nodes) = 1 and not harmless) as hidden
from received join messages m using (bytes)
semi join (select bytes, arg_min(id, (issued, seq)) as id from verdicts where revision = 0 group by all) using (bytes, id)
asof join periods p on m.time + 5 >= p.began
where plain and m.written - m.time <= 2 and client not like '%.latecomer';

create table overdue as
select *, wait_s - (
    select coalesce(sum(least(until, received) - greatest(since, time)), 0)
    from dawdled d where d.client = w.client and since < received and until > time
) as held_s
from waits w where wait_s > 5;

create table lost as
select client, event * 1000000 as turn, received, aircraft
from read_json('lost-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', event: 'bigint', received: 'double', data: 'text[]'
}), unnest(data) as named (aircraft)
where mine(unhex(aircraft));

-- What each client was told of an aircraft, in turn. `lost_at` is set if a `lost` came next.
create table told as
select client, aircraft, received, bytes,
    lead(if(bytes is null, received, null)) over (partition by client, aircraft order by turn) as lost_at
from (
    select client, aircraft, turn, received, bytes from received where revision = 0 and not late
    union all select client, aircraft, turn, received, null from lost
)
where aircraft not in (from flooded);

create table incidents as
select incident, aircraft, min(issued) as issued from alerts
where state = 'opened' and mine(unhex(aircraft)) group by all;

create table episodes as
select aircraft, min(time) as onset, max(time) as last, max(error_km) as most_km
from transmitted where episode >= 0 group by all;
