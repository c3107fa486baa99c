-- Each promise is a query for the rows that break it. `time` says when, to find the fault.
-- Those marked (speed) also fail on a machine that is too busy. The one marked (inferred) asks for more
-- than the copies always show, and has the allowance that promises.py gives.
-- Each query runs once for each slice of the aircraft. A part that reads only whole.sql's tables, or
-- compares ids across aircraft, shares out its rows among the slices with `mine`.

-- promise: recorded once
-- Every reception that a feeder sent is in the export once, a crashed ingest node's last second aside.
select written as time, case
    when recorded >= owed then 'extra'
    when got >= 2 then printf('lost by nodes %b, of receiver %d', nodes, receiver)
    when got = 1 then printf('nodes %b never acknowledged it to receiver %d', nodes, receiver)
    else printf('never left receiver %d', receiver)
end as what, sent, recorded
from copies where recorded < owed or recorded > sent
union all
select c.written, 'echo', sent, recorded from copies c join messages using (bytes)
where repeats = 1 and recorded > distinct_copies and recorded <= sent
union all
select min(server_time), 'one id, two receptions', null, count(*) from receptions where mine(id)
group by id having count(*) > 1;

-- promise: shown only if recorded
-- A verdict names a model and receptions. Each of those is in the export, and is a copy of that message.
select issued as time, v.id, reception
from (select id, issued, bytes, unnest(receptions) as reception from verdicts) v
anti join exported e on e.id = reception and e.bytes = v.bytes
union all
select issued, id, null from verdicts where not coalesce(len(receptions) > 0 and model != '', false);

-- promise: first time kept
-- The export has a reception's first `server_time`, so none is dated after a verdict that used it.
select issued as time, v.id, reception, server_time - issued as after_s
from (select id, issued, unnest(receptions) as reception from verdicts) v join exported e on e.id = reception
where server_time > issued + 1;

-- promise: archived thrice
-- Three archivers' own files hold each reception once, but for those of the last 150 s.
select any_value(server_time) as time, id, count(distinct node) as archivers, count(node) as copies
from archivable left join (from archived where mine(id)) using (id) where mine(id)
group by id having archivers < 3 or copies > archivers;

-- promise: archive keeps up (speed)
-- A reception is in an archiver's files within 150 s, however often nodes restart.
select any_value(server_time) as time, id, min(saved - server_time) as after_s
from archivable left join archived using (id) where mine(id) group by id having coalesce(after_s > 150, true);

-- promise: no silence
-- Every recorded message has a verdict, with a `seq` or late. Repeats that no counter shows have one for
-- every 2 s of an unbroken run of copies, and one for each run.
with judged as (select bytes, count(*) as verdicts from verdicts where revision = 0 group by all),
steps as (
    select bytes, receiver, c.written - lag(c.written) over (partition by bytes, receiver order by c.written) as step_s
    from copies c join messages using (bytes) where counterless and recorded > 0 and repeats > 1
),
runs as (select bytes, 1 + floor(coalesce(sum(least(step_s, 2)) filter (step_s > 0), 0) / 2) as due from steps group by bytes, receiver),
paced as (select bytes, max(due) as due from runs group by all)
select time, aircraft, copies, repeats, shown, coalesce(verdicts, 0) as verdicts, first_seen - time as came_after_s
from messages left join judged using (bytes) left join paced using (bytes)
where coalesce(verdicts, 0) < greatest(shown, least(coalesce(due, 1), repeats)) and aircraft not in (from flooded);

-- promise: one verdict a message
-- No message takes two `seq`s, or a late verdict as well, and none is judged that was never recorded.
-- Only repeated bytes with counterless copies may have spare verdicts.
select coalesce(any_value(time), min(issued)) as time, min(id) as id, max(id) as other_id,
    count_if(not late) as seqs, count_if(late) as lates, any_value(repeats) as messages
from verdicts left join messages using (bytes) where revision = 0
group by bytes having count(*) > coalesce(any_value(allowed), 0);

-- promise: never against both orders
-- No message is numbered after one that was both sent later and first seen 0.1 s later.
with placed as materialized (
    select v.id, v.aircraft, seq, time, first_seen from numbered v join messages using (bytes) where repeats = 1
),
passed as (
    from placed
    qualify time < max(time) over (partition by aircraft order by seq rows unbounded preceding exclude current row)
)
select a.time, a.id, min(b.id) as after, max(b.time - a.time) as sent_later_s, max(b.first_seen - a.first_seen) as seen_later_s
from passed a join placed b on a.aircraft = b.aircraft
where b.seq < a.seq and b.time > a.time and b.first_seen >= a.first_seen + 0.1
group by all;

-- promise: late verdicts are placed
-- A late verdict has no `seq` and no revision, and comes once. Its `after_seq` is null, or lies between
-- a message that was sent before it and one that was sent after.
with placed as materialized (
    select v.aircraft, seq, time, last_time from numbered v join messages using (bytes)
),
told as (select v.id, v.aircraft, after_seq, time from verdicts v join messages using (bytes) where late and plain)
select l.time, id, 'follows a later message' as what, after_seq, p.time - l.time as by_s
from told l left join placed p on p.aircraft = l.aircraft and p.seq = after_seq
where after_seq > 0 and not coalesce(p.time < l.time, false)
union all
select l.time, id, 'precedes an earlier message', after_seq, l.time - p.last_time
from told l join placed p on p.aircraft = l.aircraft and p.seq = after_seq + 1 where p.last_time < l.time
union all
select issued, id, 'in the wrong form', after_seq, null from verdicts where late != (seq is null) or (late and revision > 0)
union all
select min(received), id, 'twice to ' || client, null, null from received where late group by client, id having count(*) > 1;

-- promise: most get a seq (speed)
-- With no fault, 99.9% of messages do.
with quiet as (
    select late, time from verdicts join messages using (bytes) asof join periods p on time + 5 >= p.began
    where revision = 0 and (harmless or time > ended + 20)
)
select min(time) as time, count_if(late) as late_verdicts, count(*) as verdicts from quiet
having late_verdicts > 0.001 * verdicts;

-- promise: in message order (inferred)
-- An aircraft's seq follows the order in which it really sent the messages.
select m.time, id from numbered v join messages m using (bytes) where plain
qualify m.time > lead(m.time) over (partition by v.aircraft order by seq);

-- promise: in sequence
-- An aircraft's seq rises by one, and reaches each client in that order.
select issued as time, id, 'a gap or a repeat' as what from numbered
qualify seq != lag(seq) over (partition by aircraft order by seq) + 1
union all
select received, id, 'overtook, to ' || client from received where revision = 0 and not late
qualify seq <= lag(seq) over (partition by client, aircraft order by turn);

-- promise: one id, one content
-- Whoever is sent a verdict, whenever and by whichever gateway, gets the same.
select min(received) as time, id from deliveries where mine(id) and aircraft not in (from flooded)
group by id having min(content) != max(content)
union all
select min(issued), min(id) from verdicts where not late group by aircraft, seq, revision having count(*) > 1;

-- promise: numbered revisions
-- A client gets revisions 0, 1, 2 of a message in turn, each once, and all that anyone got.
select received as time, client, id from received where not late
qualify revision != row_number() over (partition by client, aircraft, seq order by turn) - 1
union all
select v.issued, r.client, v.id
from verdicts v join received r on r.aircraft = v.aircraft and r.seq = v.seq and r.revision = 0
anti join received had on had.client = r.client and had.id = v.id
where v.revision > 0;

-- promise: nothing skipped
-- Each client gets every verdict in its region, however often it reconnects, and is never refused.
select issued as time, c.client, v.id as what
from verdicts v
join regions g on lat > south + 1e-4 and lat < north - 1e-4 and lon > west + 1e-4 and lon < east - 1e-4
join clients c on c.operator = g.id
anti join received r on r.client = c.client and r.id = v.id
where revision = 0
union all
select received, client, data from refusals where mine(client);

-- promise: sent where heard
-- An operator gets every suspect verdict that the crowd hears in its region, whatever it claims. Lest the
-- crowd be wrong throughout, it also gets half of an aircraft's while that is truly 1 degree or more inside.
with inside as (
    select v.id, v.aircraft, time, c.client
    from verdicts v join messages using (bytes) join transmitted t using (bytes, time)
    join regions g on true_lat between south + 1 and north - 1 and true_lon between west + 1 and east - 1
    join clients c on c.operator = g.id
    where verdict = 'suspect' and revision = 0 and plain
)
select issued as time, c.client, v.id as what
from suspects s join verdicts v using (id)
join regions g on s.south > g.south and s.north < g.north and s.west > g.west and s.east < g.east
join clients c on c.operator = g.id
anti join received r on r.client = c.client and r.id = v.id
union all
select min(time), client, 'most of ' || i.aircraft from inside i left join received r using (client, id)
group by client, i.aircraft having count(*) >= 10 and count(r.id) < count(*) / 2;

-- promise: nothing foreign
-- An operator gets no verdict that claims to be outside its region, unless it is a suspect heard there.
select received as time, client, r.id
from received r join regions g on g.id = split_part(client, '.', 1) left join suspects s on s.id = r.id
where revision = 0
    and not (lat between g.south - 1e-4 and g.north + 1e-4 and lon between g.west - 1e-4 and g.east + 1e-4)
    and (s.north > g.south and s.south < g.north and s.east > g.west and s.west < g.east) is not true;

-- promise: lost is told
-- Whoever holds a verdict while its aircraft has been unheard for 12 s is told that it is lost, and only
-- once. That comes before any status which says that the stream has got so far.
select due as time, client, id, what from untold where not backlog or (what = 'not told' and stood_s > 2)
union all
select received, client, aircraft, 'told twice' from told where id is null and lost_at is not null;

-- promise: lost follows a backlog
-- The same holds, with no more time, for a verdict that was itself issued late in the silence.
select due as time, client, id, what, stood_s from untold where backlog;

-- promise: lost is deserved
-- `lost` comes only 10 s after the last message that a client was told of, and with none between.
-- One between is excused if the cluster was then `delayed`, or `partial` and no healthy ingest node heard it.
-- A fading suspect's last verdicts may be for another client, so the silence that is going on may follow those.
with ended as materialized (from told join judged using (id, aircraft) where lost_at is not null),
fading as (
    select aircraft, id, seq, first_seen, lead(first_seen, 1, 'inf') over (partition by aircraft order by seq) as heard_again
    from judged where not late and not outvoted qualify heard_again >= first_seen + 10
),
shown as (select round(time) as second, bool_or(delayed) as delayed from statuses where delayed or partial group by all)
select lost_at as time, client, id, lost_at - first_seen as unheard_s from ended where lost_at < first_seen + 10
union all
select e.lost_at, client, e.id, min(n.first_seen - e.first_seen)
from ended e join judged n on n.aircraft = e.aircraft and n.seq > e.seq and n.first_seen < e.first_seen + 10
where not n.outvoted and not exists (
    from shown where second between e.first_seen + 9 and e.first_seen + 11 and (delayed or n.hidden)
) and not exists (
    from fading f where f.aircraft = e.aircraft and f.seq > e.seq and e.lost_at between f.first_seen + 10 and f.heard_again + 5
        and e.id in (select id from verdicts where verdict = 'suspect' or incident is not null)
        and not exists (from told t where t.client = e.client and t.id = f.id)
)
group by all;

-- promise: streams stay alive (speed)
-- An open stream gives a status or a comment every second, whatever has failed behind its gateway.
select received - pause_s as time, client, url, pause_s from pauses
where mine(client) and not exists (
    select 1 from faults, unnest(hushed) as gateways (base)
    where starts_with(url, base || '/') and received between began and ended + 5
);

-- promise: delay is shown
-- No status says that all is on time while a verdict is over 5 s late. `partial` covers only a
-- message that no healthy ingest node heard.
with calm as (
    select *, false as hidden from statuses where not delayed
    union all select *, true from statuses where not delayed and partial is not true
)
select w.time, w.client, id, w.hidden, s.partial, wait_s, issued_s, s.time - w.time as called_on_time_after_s
from overdue w asof join calm s on s.client = w.client and s.hidden = w.hidden and s.received < w.received
where s.time > w.time + 5;

-- promise: partial is shown
-- From 5 s after an ingest node is stopped, frozen or cut off, every status is `partial` or `delayed`.
select time, client, lag_s from statuses join absences on time between began + 5 and ended
where mine(client) and not delayed and partial is not true
union all
select null, client, null from statuses
where mine(client) and partial is null and time > (select upgraded from run) group by client;

-- promise: an ingest node delays nobody (speed)
-- From 5 s after one ingest node alone has failed, no status is `delayed`.
select time, client, lag_s from statuses join faults on time between began + 5 and ended
where mine(client) and delayed and ingest_only and not several and not harmless;

-- promise: one failure delays nothing (speed)
-- While one machine fails in any way, verdicts come within 5 s: all of them with two like connections, and
-- otherwise all that another ingest node heard.
select time, client, id, hidden, wait_s, issued_s from overdue join periods using (began)
where not several and not harmless and time <= ended + 20
    and (not hidden or (select alike from two_connections));

-- promise: a lost data centre delays few (speed)
-- In every 10 s from the loss of a data centre until the next fault, 99% of verdicts come within 5 s.
-- That is asked of each slice of the aircraft, and so holds of them all. With uneven feeders, it
-- is not asked of what only the lost data centre heard.
with seconds as (
    select floor(time) as time, count(*) as verdicts, count_if(wait_s > 5) as overdue, max(wait_s) as wait_s
    from waits semi join (from faults where datacenter) using (began)
    where not (hidden and (select given and not alike from two_connections)) group by all
)
select time, sum(overdue) over ten / sum(verdicts) over ten as share, max(wait_s) over ten as longest_s
from seconds window ten as (order by time range between current row and 9 following)
qualify share > 0.01;

-- promise: a lost data centre is only partial (speed)
-- From 20 s after the loss of a data centre until its repair, no status is `delayed`.
select time, client, gateway, lag_s from delays where mine(client) and time between began + 20 and ended;

-- promise: a data centre's return disturbs nobody (speed)
-- Nor is any from then until the next fault.
select time, client, gateway, lag_s from delays where mine(client) and time between ended and (select ended from run);

-- promise: cut-off nodes keep their feeders
-- A feeder drops what it hears while it dials again. So a node may close only one of two that a receiver has to it.
with own as materialized (
    from connections join faults on len(cut_off) > 0 and address in sick where mine(receiver)
)
select closed as time, receiver, address from own
where closed between began and ended and not receiver_down and not exists (
    from own other where other.receiver = own.receiver and other.opened < own.closed and other.closed > own.closed
);

-- promise: cut-off gateways send clients on (speed)
-- From 3 s after a gateway is cut from its peers, it keeps no client for over a second.
select greatest(opened, began + 3) as time, client, url, least(closed, ended) - time as kept_s
from visits, faults, unnest(cut_off) as gateways (base)
where mine(client) and starts_with(url, base || '/') and kept_s > 1;

-- promise: cut-off nodes take no new feeders (speed)
-- From 3 s after an ingest node is cut from its peers, no connection to it opens.
select opened as time, receiver, address
from connections join faults on address in sick
where mine(receiver) and len(cut_off) > 0 and not datacenter and opened between began + 3 and ended;

-- promise: old alerts come at once (speed)
-- An alert stream that starts from an old cursor is sent an alert within a second, or stops saying `ok`.
from resumed where mine(time) and ok_s > 1;

-- promise: on time (speed)
-- With no fault, and from 20 s after a repair, verdicts come within 5 s and none is `delayed` or `partial`.
-- An alert comes within 5 s of the first verdict that names its incident, and a `lost` when it is due.
with shown as materialized (from statuses where (delayed or partial) and mine(client)),
named as (select client, incident, min(received) as time from received group by all),
alerted as materialized (
    select time, client, incident, received - time as wait_s from named join alerts using (client, incident)
    where state = 'opened' and wait_s > 5 and client not like '%.latecomer'
)
select time, client, id, wait_s from overdue where not excused(time)
union all
from alerted where not excused(time)
union all
select due, client, 'lost after ' || id, lost_at - since from told join stale using (id)
where lost_at > due and client not like '%.latecomer' and not excused(since) and not excused(due)
union all
select received, client, if(delayed, 'called delayed', 'called partial'), lag_s from shown
where not excused(received) and received > (select began from run);

-- promise: no false clean
-- No message that is 100 km or more out is clean, and no `clean` is coarser than 50 km. At most one
-- spoofed aircraft in 20 is ever clean while it is further out than the verdict's `resolution_km`.
-- Engines 1 to 3, which run before an upgrade, promised 100 km.
with clean as (from verdicts join messages using (bytes, aircraft) where verdict = 'clean'),
beyond as (from clean semi join episodes using (aircraft) where error_km >= resolution_km)
select time, id, error_km, resolution_km from clean
where error_km >= 100 or not coalesce(resolution_km <= if(regexp_matches(model, '^e[123]-'), 100, 50), false)
union all
select time, id, error_km, resolution_km from beyond
where (select count(distinct aircraft) from beyond) > (select ceil(count(*) / 20) from episodes);

-- promise: a clean has a basis
-- Engines 1 to 3 gave none.
select issued as time, id, verdict, basis from verdicts
where verdict = 'clean' and not regexp_matches(model, '^e[123]-') and coalesce(basis, '') not in ('timing', 'fingerprint');

-- promise: confidence only rises
select issued as time, client, incident, confidence from alerts where mine(client)
window turn as (partition by client, incident order by seq)
qualify confidence not in ('confirmed', 'unconfirmed')
    or (lag(confidence) over turn = 'confirmed' and confidence is distinct from 'confirmed')
    or (lag(confidence) over turn is not null and confidence is null);

-- promise: a track point comes once
select time, client, aircraft, count(*) as times from points where mine(unhex(aircraft))
group by all having times > 1;

-- promise: tracks are where the aircraft are
-- The record has true places only during spoofs. At most one point in 20 is outside its radius.
with truth as (
    select printf('%06x', aircraft) as aircraft, time, true_lat, true_lon from 'messages.parquet'
    where episode >= 0
        and aircraft in (select aircraft from 'messages.parquet' group by all having count(distinct flight) = 1)
),
placed as (
    select p.*, (p.time - a.time) / (b.time - a.time) as along,
        111.2 * sqrt((lat - a.true_lat - along * (b.true_lat - a.true_lat)) ^ 2
            + (cos(radians(lat)) * (lon - a.true_lon - along * (b.true_lon - a.true_lon))) ^ 2) as error_km
    from (select distinct aircraft, time, lat, lon, radius_km from points) p
    asof join truth a on a.aircraft = p.aircraft and p.time >= a.time
    asof join truth b on b.aircraft = p.aircraft and p.time < b.time
    where b.time - a.time < 2
)
select time, aircraft, error_km, radius_km from placed
where mine(aircraft) and error_km > radius_km and (select avg((error_km > radius_km)::int) from placed) > 0.05;

-- promise: no false incident
-- An incident is opened only by a message that was sent during a spoof, or as its aircraft jumped back.
select i.issued as time, i.incident, dated - last as after_s
from incidents i left join episodes using (aircraft) left join verdicts v on v.id = verdict_id
where i.aircraft not in (from flooded) and (onset is null or i.issued < onset or dated not between onset - 1 and last + 5);

-- promise: one incident an episode
-- Never two. There is one for every spoof of which 20 messages were each heard in good time: by 6 from
-- 5 km out, or by 4 from 100 km.
select max(issued) as time, aircraft, count(*) as incidents from incidents
where aircraft in (select aircraft from episodes) group by aircraft having count(*) > 1
union all
select min(time), aircraft, 0 from messages anti join incidents using (aircraft)
where plain and episode >= 0 and copies >= if(error_km >= 100, 4, 6) and error_km >= 5 and last_seen < time + 2
group by aircraft having count(*) >= 20;

-- promise: closes when cleared
-- An incident closes after 30 s of clean verdicts that could have seen its offset, with no suspect among
-- them, or 30 minutes unheard. It never closes sooner, or on a late verdict. It does not outlast 32 s of
-- unbroken clean ones, or 31 minutes unheard.
with closed as (select distinct incident, verdict_id as id, issued as time from alerts where state = 'closed'),
named as (
    select v.*, max(seq) filter (verdict = 'suspect' and issued <= time) over (partition by incident order by seq) as doubted,
        verdict != 'clean' or dated > lag(dated) over story + 2 as breaks
    from verdicts v left join closed using (incident)
    where incident is not null and not late and (revision = 0 or verdict = 'suspect')
    window story as (partition by incident order by issued, seq)
),
cleared as (
    select *, dated - min(dated) filter (verdict = 'clean' and seq is distinct from doubted)
            over (partition by incident, doubted) as clean_s,
        count_if(breaks) over (partition by incident order by issued, seq) as stretch
    from named
)
select time, incident, 'too soon' as what from closed join cleared using (incident, id)
where time < dated + 1800 and not (verdict = 'clean' and clean_s > 29.99)
union all
select time, incident, if(late, 'by a late verdict', 'too coarse')
from closed join (select * exclude (incident) from verdicts) using (id) join episodes using (aircraft)
where late or (time < dated + 1800 and resolution_km > most_km)
union all
select max(issued), incident, 'still open' from cleared where verdict = 'clean'
group by incident, stretch having max(dated) > min(dated) + 32
union all
select max(v.issued), i.incident, 'never closed'
from (from incidents anti join closed using (incident)) i join numbered v using (aircraft)
where v.issued >= i.issued
group by i.incident having bool_or(v.incident is null and v.issued > i.issued)
    or max(v.issued) + 1860 < (select ended from run);

-- promise: each alert once
-- A client's alerts are numbered 1, 2, 3, with `opened` first and once, and nothing after `closed`.
with own as (from alerts where mine(client))
select received as time, client, seq, 'out of sequence' as what from own
qualify seq != coalesce(lag(seq) over (partition by client order by event), 0) + 1
union all
select received, client, seq, state || ' out of turn' from own
window story as (partition by client, incident order by event)
qualify (state = 'opened') != (row_number() over story = 1) or lag(state) over story = 'closed'
union all
select max(received), client, max(seq), 'said twice' from own
group by client, incident, state, verdict_id, content ->> 'area_event', issued having count(*) > 1;

-- promise: alerts are kept
-- All of an operator's clients, the latecomer too, get the same alerts, for every incident named.
select a.received as time, c.client, 'not alert ' || a.seq as what
from alerts a join clients c using (operator)
anti join alerts b on b.client = c.client and b.content = a.content
where mine(c.client) and a.aircraft not in (from flooded)
union all
select min(received), client, 'not ' || incident from received anti join alerts using (client, incident)
where incident is not null group by client, incident
union all
select a.received, client, 'no verdict ' || verdict_id from alerts a anti join verdicts v on v.id = verdict_id
where mine(unhex(a.aircraft)) and a.aircraft not in (from flooded);

-- promise: webhooks get every alert
-- Signed, in order, and the same as on the stream. One that comes again has the same `webhook-id`.
with own as (from posts where mine(operator))
select min(a.received) as time, operator, seq, 'not posted' as what
from alerts a semi join hooked using (operator) anti join posts using (operator, content)
where mine(operator) and a.aircraft not in (from flooded) group by all
union all
select min(received), operator, seq, 'out of turn' from own group by operator, seq
qualify seq != row_number() over (partition by operator order by min(received))
union all
select min(received), operator, seq, 'unsigned, or told two ways' from own group by operator, seq
having not bool_and(signed) or count(distinct (id, content)) > 1
union all
select min(received), min(operator), min(seq), 'one id, two alerts' from posts where mine(id)
group by id having count(distinct content) > 1;

-- promise: replays exactly
-- `replay` agrees with itself, and with what operators were sent.
select null::double as time, what, errors from replays where mine(what) and (code != 0 or given != asked)
union all
select issued, id, 'not what was sent' from replayed join verdicts on id = v.id where content_of(v) != content;

-- promise: no majority, no pretence
-- With no majority, nothing new is judged, and clients are told.
select m.time, 'judged' as what from waits m join outages on m.time > outages.began and received < ended
union all
select began, 'told nobody' from outages
where mine(began) and not mute and not exists (from statuses where delayed and received between began and ended);

-- promise: status is true
-- `status` fails while a node is down, and passes again with no help but the repair.
select began as time, called_ready, recovered from faults where mine(began) and (called_ready or not recovered);

-- promise: bounded memory
-- Neither stalled clients nor a flood swell any node by more than 200 MiB.
select min(m.time) as time, node, max(mib) - arg_min(mib, m.time) as grew_mib
from memory m join faults on harmless and m.time between began and ended
where mine(pid)
group by pid, node, name, began having grew_mib > 200;
