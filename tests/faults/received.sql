-- What operators received of one slice's aircraft.

create table received as
select * exclude (slice) from deliveries where slice = getvariable('slice') and aircraft not in (from flooded);

create table verdicts as
select distinct on (id) * exclude (client, turn, received) from received;

-- When each message's first verdict reached each client that was keeping up. A message whose
-- first recorded copy was over 2 s on its way is promised no time.
create table waits as
select client, id, m.time, received, received - m.time as wait_s
from received join messages m using (bytes)
semi join (select bytes, min(seq) as seq from verdicts group by all) using (bytes, seq)
where revision = 0 and plain and m.written - m.time <= 2 and client not like '%.latecomer';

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
    select client, aircraft, turn, received, bytes from received where revision = 0
    union all select client, aircraft, turn, received, null from lost
)
where aircraft not in (from flooded);

create table incidents as
select incident, aircraft, min(issued) as issued from alerts
where state = 'opened' and mine(unhex(aircraft)) group by all;

create table episodes as
select aircraft, min(time) as onset, max(time) as last from transmitted where episode >= 0 group by all;
