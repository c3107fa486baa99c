-- What operators received.

create table received as
select client, event * 100000 + place as turn, received, v.id, v.aircraft, v.seq, v.revision, v.verdict,
    v.resolution_km, v.issued, v.lat, v.lon, v.incident, v.receptions,
    hash(unhex(v.frame)) as bytes, hash(v) as content
from verdict_events where v.aircraft not in (from flooded);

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

create table lost as
select client, event * 100000 as turn, received, unnest(data) as aircraft
from read_json('lost-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', event: 'bigint', received: 'double', data: 'text[]'
});

create table pauses as
select client, received, data.* from read_json('pauses-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'struct(url text, pause_s double)'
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
