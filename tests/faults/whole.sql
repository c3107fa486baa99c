-- What is small enough to keep whole. tables.py makes `faults`, `crashes`, `outages`, `flooded` and `regions`.

create macro excused(t) as exists (
    from faults f where not f.harmless and t between f.began - 5 and f.ended + 20
);

create table connections as from read_json('connections-*.jsonl', columns = {
    part: 'int', number: 'int', receiver: 'int', address: 'text', habit: 'text',
    opened: 'double', closed: 'double', stuck_since: 'double'
});

-- What a feeder wrote from `unsafe` on may be lost: the feeder itself gave up on it, or it was
-- the last second before its ingest node crashed.
create table links as
select part, number, coalesce(least(any_value(stuck_since), min(k.time) - 1), 'inf') as unsafe
from connections c left join crashes k
    on k.address = c.address and c.opened < k.repaired and coalesce(c.closed, 'inf') > k.time - 1
group by all;

-- A feeder that never reads cannot know of a close, or even a reset, until it next writes.
create table unaware as
select part, number, began from connections, outages where habit = 'deaf'
except
select c.part, number, began
from 'sent-*.parquet' s join connections c on s.part = c.part and s.connection = c.number, outages
where habit = 'deaf' and written between began + 10 and ended;

create table statuses as
select client, received, data.* from read_json('status-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'struct(delayed bool, lag_s double, time double)'
}) where client not like '%.latecomer';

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

create table hooked as from 'hooked.json';

create table posts as
select * exclude (alert), alert::text as content, (alert ->> 'seq')::int as seq
from read_json('posts.jsonl', format = 'newline_delimited', columns = {
    operator: 'text', id: 'text', received: 'double', signed: 'bool', alert: 'json'
});

create table refusals as from read_json('refusals-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'text'
});

-- From the files' names, so that a client that was sent nothing still counts.
create table clients as
select regexp_extract(file, 'verdicts-([^/]*)\.jsonl', 1) as client, split_part(client, '.', 1) as operator
from glob('verdicts-*.jsonl.zst');

create view receptions as from 'export.parquet' where receiver != getvariable('flood');

create table run as
select (select min(time) from 'messages.parquet') as began, (select max(server_time) from receptions) as ended;
