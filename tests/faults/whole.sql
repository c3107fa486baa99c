-- What is small enough to keep whole. tables.py makes `faults`, `crashes`, `absences`, `outages` and more.

create macro excused(t) as exists (
    from faults f where not f.harmless and t between f.began - 5 and f.ended + 20
);

create table connections as from read_json('connections-*.jsonl', columns = {
    part: 'int', number: 'int', receiver: 'int', address: 'text', habit: 'text',
    opened: 'double', closed: 'double', stuck_since: 'double', unacknowledged_since: 'double', receiver_down: 'bool'
});

-- Each feed address is a bit, so that a set of ingest nodes is a number.
create table addresses as
select address, 1 << (row_number() over (order by address) - 1) as bit
from (select address from connections union select unnest(sick) from faults);

create table two_connections as
select bool_or(twin >= 0) as given, given and not bool_or(alone) as alike from 'sent-*.parquet';

-- From each fault's start to the next one's. The first row is for the time before any.
create table periods as
select name, began, ended, several, harmless, (
    select coalesce(bit_or(bit), 0) from addresses where address in sick
) as sick
from faults
union all
select 'no fault', 0, 0, false, true, 0;

-- What a feeder wrote from `unsafe` on may be lost: it was the last second before its ingest node
-- crashed, or it never left the feeder, whose socket filled behind a write made while that node was being harmed.
-- It must have filled by 20 s after the repair, from when every promise holds again.
-- What it wrote from `unacknowledged` on had not reached the node's kernel when the connection closed.
create table links as
with stuck as (
    select *, exists (from faults where address in sick and (
        stuck_since between began and ended
        or (stuck_since between ended and ended + 20 and unacknowledged_since between began and ended)
    )) as harmed
    from connections
)
select part, number, bit, coalesce(any_value(stuck_since), 'inf') as stuck,
    coalesce(any_value(unacknowledged_since), 'inf') as unacknowledged, coalesce(min(k.time) - 1, 'inf') as crashing,
    coalesce(least(any_value(stuck_since) filter (harmed), min(k.time) - 1), 'inf') as unsafe
from stuck c join addresses using (address) left join crashes k
    on k.address = c.address and c.opened < k.repaired and coalesce(c.closed, 'inf') > k.time - 1
group by all;

create macro how_far(written, link) as case
    when link.bit is null or written >= link.stuck then 0
    when written >= link.unacknowledged then 1
    when written >= link.crashing then 2
    else 3
end;

create table statuses as
select client, received, gateway, data.* from read_json('status-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', gateway: 'text',
    data: 'struct(delayed bool, partial bool, lag_s double, time double)'
}) where client not like '%.latecomer';

create view lost as
select client, event * 1000000 as turn, received, aircraft
from read_json('lost-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', event: 'bigint', received: 'double', data: 'text[]'
}), unnest(data) as named (aircraft);

create table pauses as
select client, received, data.* from read_json('pauses-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'struct(url text, pause_s double)'
}) where client not like '%.latecomer';

create table visits as
select client, received as closed, data.* from read_json('visits-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double', data: 'struct(url text, opened double, heard double)'
}) where client not like '%.latecomer';

-- The `delayed` statuses that follow the loss of a data centre. Its own gateways may say so, to send a client
-- on, until 20 s after the repair. And a client that has just waited a second on one of those is rightly behind.
create view delays as
select received as time, client, gateway, lag_s, began, ended from statuses s asof join faults on received >= began
where datacenter and delayed and not (gateway in cut_off || hushed and received < ended + 20) and not exists (
    from visits v where v.client = s.client and s.received between v.closed and v.closed + 1
        and v.closed >= v.opened + 1 and v.opened < ended and replace(url, '/v1/verdicts', '') in hushed
);

create table alerts as
select client, split_part(client, '.', 1) as operator, event, received, data::text as content,
    (data ->> 'seq')::int as seq, data ->> 'incident' as incident, data ->> 'state' as state,
    data ->> 'aircraft' as aircraft, (data ->> 'issued')::double as issued,
    data ->> 'verdict_id' as verdict_id, data ->> 'confidence' as confidence
from read_json('alerts-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', event: 'bigint', received: 'double', data: 'json'
});

create table points as
select client, received, unnest(data, recursive := true)
from read_json('tracks-*.jsonl.zst', format = 'newline_delimited', columns = {
    client: 'text', received: 'double',
    data: 'struct(aircraft text, "time" double, issued double, lat double, lon double, radius_km double, reason text, incident text)[]'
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

create view receptions as from 'export-*.parquet' where receiver != getvariable('flood');

create table run as
select (select min(time) from 'messages.parquet') as began, (select max(server_time) from receptions) as ended,
    (select coalesce(max(ended), 0) from faults where name like 'upgrade-%') as upgraded;

-- What the archive owes. Its files are listed only where the cluster ran on the rig's own machine.
create view archivable as
from receptions where server_time < (select ended from run) - 150 and exists (from glob('archived.parquet'));
