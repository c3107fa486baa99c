-- What operators received of one slice's aircraft.

-- The engine's word that a message is `outvoted` is taken only where there was another transmitter.
create table received as
select * exclude (slice) replace (outvoted and aircraft in (from twins) as outvoted)
from deliveries where slice = getvariable('slice') and aircraft not in (from flooded);

create table verdicts as
select distinct on (id) * exclude (client, turn, received) from received;

create view numbered as from verdicts where revision = 0 and not late;

-- Each verdict with its message. Of several with the same bytes, that is the last one sent before
-- the first copy that the verdict names. `hidden` is one that only the harmed ingest nodes heard.
create table judged as
with firsts as materialized (from verdicts where revision = 0),
repeated as (
    select v.id, v.bytes, min(e.server_time) as first_seen, bit_or(c.nodes) as nodes
    from (select id, bytes, unnest(firsts.receptions) as reception from firsts join messages using (bytes) where repeats > 1) v
    join exported e on e.id = reception join copies c using (copy) group by all
),
paired as (
    select id, time, written, first_seen, nodes from firsts join messages using (bytes) where repeats = 1
    qualify row_number() over (partition by bytes order by issued, seq) = 1
    union all
    select id, t.time, first_seen, first_seen, nodes
    from repeated r asof join transmitted t on r.bytes = t.bytes and r.first_seen >= t.time
)
select id, aircraft, seq, late, outvoted, issued, time, written, first_seen, p.began,
    coalesce(nodes & ~sick = 0 or (sick = 0 and bit_count(nodes) = 1 and not harmless), true) as hidden
from paired join firsts using (id) asof join periods p on time + 5 >= p.began;

-- When each message's verdict, late or not, reached each client that was keeping up. A message whose
-- first recorded copy was over 2 s on its way is promised no time.
create table waits as
select client, id, j.late, time, received, received - time as wait_s, j.issued - time as issued_s, began, hidden
from received join judged j using (id)
where written - time <= 2 and client not like '%.latecomer';

create table overdue as from waits where wait_s > 5;

-- Verdicts that stood when their aircraft had been unheard for 12 s, and when a `lost` fell due. None does
-- if the aircraft is heard again, or the verdict replaced, before any client is told that all is on time.
-- A message with a late verdict ends a silence when it comes, but the next counts from when it was sent.
create table stale as
with hearings as (
    select aircraft, server_time as seen, server_time as heard
    from exported join (select distinct aircraft, bytes from numbered) using (bytes)
    union all
    select aircraft, first_seen, least(first_seen, dated)
    from judged join (select id, dated from verdicts) using (id) where late and not outvoted
),
silences as (
    select aircraft, since, max(until) as until
    from (
        select aircraft, max(heard) over in_turn as since, lead(seen, 1, (select ended from run)) over in_turn as until
        from hearings window in_turn as (partition by aircraft order by seen)
    )
    group by all having max(until) > since + 12
),
standing as (
    select id, aircraft, issued, lead(issued, 1, 'inf') over (partition by aircraft order by seq) as replaced
    from numbered where not outvoted
)
select id, since, greatest(since + 12, issued) as due, issued > since + 9 as backlog,
    least(until, replaced) - issued as stood_s
from silences join standing using (aircraft)
where due < least(until, replaced)
    and exists (from statuses where not delayed and time between since + 12 and least(until, replaced));

-- Where the crowd hears each suspect, as a box: the position that its verdict gives, or else around
-- its hearers. Those are the receivers that it names, and any other whose copy had come by then, since
-- a verdict leaves out a copy whose time is in doubt. Their sites may have been surveyed since they were typed.
create table suspects as
with firsts as (from verdicts where verdict = 'suspect' and revision = 0),
hearings as (
    select v.id, copy from (select id, unnest(receptions) as reception from firsts where put_lat is null) v
    join exported e on e.id = reception
    union all
    select v.id, copy from firsts v join messages using (bytes) join exported using (bytes)
    where put_lat is null and last_time < time + 2 and server_time <= issued
)
select id, put_lat - 1e-3 as south, put_lat + 1e-3 as north, put_lon - 1e-3 as west, put_lon + 1e-3 as east
from firsts where put_lat is not null
union all
select v.id, min(lat) - 0.25, max(lat) + 0.25, min(lon) - 0.25, max(lon) + 0.25
from hearings v join copies using (copy) join 'receivers.csv' s on s.id = printf('rx%05d', receiver)
group by v.id;

-- What each client was told of an aircraft, in turn. `lost_at` is set if a `lost` came next.
create table told as
select client, aircraft, received, id,
    lead(if(id is null, received, null)) over (partition by client, aircraft order by turn) as lost_at
from (
    select client, aircraft, turn, received, id from received where revision = 0 and not late and not outvoted
    union all select client, aircraft, turn, received, null from lost where mine(unhex(aircraft))
)
where aircraft not in (from flooded);

create view untold as
select *, if(lost_at is null, 'not told', 'told late') as what from told t join stale using (id)
where lost_at is null or exists (
    from statuses s where s.client = t.client and not delayed and s.received < lost_at and s.time - lag_s > due
);

create table incidents as
select incident, aircraft, min(issued) as issued, arg_min(verdict_id, issued) as verdict_id from alerts
where state = 'opened' and mine(unhex(aircraft)) group by all;

create table episodes as
select aircraft, min(time) as onset, max(time) as last, max(error_km) as most_km
from transmitted where episode >= 0 group by all;
