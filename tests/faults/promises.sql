-- Each promise is a query for the rows that break it. `time` says when, to find the fault.
-- Those marked (speed) also fail on a machine that is too busy. Those marked (inferred) rest on the
-- engine's estimate of when a message was sent, and have the allowance that promises.py gives.
-- Each query runs once for each slice of the aircraft. A part that reads only whole.sql's tables, or
-- compares ids across aircraft, shares out its rows among the slices with `mine`.

-- promise: recorded once
-- Every reception that a feeder sent is in the export once, a crashed ingest node's last second aside.
select written as time, case when recorded < owed then 'lost' else 'extra' end as what, sent, recorded
from copies where recorded < owed or recorded > sent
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

-- promise: archived by all
-- Each archiver's own files hold each reception once, but for those of the last 150 s.
with old as (from receptions where mine(id) and server_time < (select ended from run) - 150)
select server_time as time, node, id, 'missing' as what
from old cross join (select distinct node from archived) anti join archived using (node, id)
union all
select null, node, id, 'twice' from archived where mine(id) group by node, id having count(*) > 1;

-- promise: no silence (inferred)
-- Every recorded message has a verdict, unless a later one had been judged before it came.
with judged as (select bytes, min(issued) as issued from verdicts where revision = 0 group by all),
told as (
    select m.*, issued,
        min(issued) over (
            partition by aircraft order by time desc rows between unbounded preceding and 1 preceding
        ) as overtaken
    from messages m left join judged using (bytes) where plain or repeats > 1
),
unjudged as materialized (from told where issued is null and plain)
select time, aircraft, copies, first_seen - time as came_after_s, overtaken - first_seen as overtaken_after_s
from unjudged
where overtaken is null or overtaken - first_seen > case when excused(first_seen) then 2 else 0.25 end;

-- promise: one seq a message (inferred)
-- No message takes two, and no verdict is for a message that was never recorded.
select coalesce(any_value(time), min(issued)) as time, min(id) as id, max(id) as other_id, count(*) as seqs, any_value(repeats) as messages
from verdicts left join messages using (bytes) where revision = 0
group by bytes having count(*) > coalesce(any_value(repeats), 0);

-- promise: in message order (inferred)
-- An aircraft's seq follows the order in which it really sent the messages.
select m.time, id from verdicts v join messages m using (bytes) where revision = 0 and plain
qualify m.time > lead(m.time) over (partition by v.aircraft order by seq);

-- promise: in sequence
-- An aircraft's seq rises by one, and reaches each client in that order.
select issued as time, id, 'a gap or a repeat' as what from verdicts where revision = 0
qualify seq != lag(seq) over (partition by aircraft order by seq) + 1
union all
select received, id, 'overtook, to ' || client from received where revision = 0
qualify seq <= lag(seq) over (partition by client, aircraft order by turn);

-- promise: one id, one content
-- Whoever is sent a verdict, whenever and by whichever gateway, gets the same.
select min(received) as time, id from deliveries where mine(id) and aircraft not in (from flooded)
group by id having min(content) != max(content)
union all
select min(issued), min(id) from verdicts group by aircraft, seq, revision having count(*) > 1;

-- promise: numbered revisions
-- A client gets revisions 0, 1, 2 of a message in turn, each once, and all that anyone got.
select received as time, client, id from received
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
-- An operator gets a suspect that is truly in its region, whatever it claims. The crowd's idea of
-- where it is may be rough, so this asks for half of the verdicts made 1 degree or more inside.
with inside as (
    select v.id, v.aircraft, time, c.client
    from verdicts v join messages using (bytes) join transmitted t using (bytes, time)
    join regions g on true_lat between south + 1 and north - 1 and true_lon between west + 1 and east - 1
    join clients c on c.operator = g.id
    where verdict = 'suspect' and revision = 0 and plain
)
select min(time) as time, client, i.aircraft, count(*) as suspect, count(r.id) as sent
from inside i left join received r using (client, id)
group by all having suspect >= 10 and sent < suspect / 2;

-- promise: nothing foreign
-- An operator gets no verdict that claims to be outside its region, unless it is suspect.
select received as time, client, r.id
from received r join regions g on g.id = split_part(client, '.', 1)
where revision = 0 and verdict != 'suspect'
    and not (lat between south - 1e-4 and north + 1e-4 and lon between west - 1e-4 and east + 1e-4);

-- promise: lost is told
-- Whoever got an aircraft's last verdict before 12 s unheard is told that it is lost, and only once.
-- It is not owed if the aircraft is heard again before any client has been told that all is on time.
with silences as (
    select v.aircraft, bytes, max(last_seen) over in_turn as since,
        lead(first_seen, 1, (select ended from run)) over in_turn as until
    from verdicts v join messages using (bytes) where revision = 0
    window in_turn as (partition by v.aircraft order by seq)
    qualify until > since + 12 and bool_and(plain) over (partition by v.aircraft)
)
select since as time, client, aircraft, 'not told' as what
from told join silences using (aircraft, bytes)
where lost_at is null and exists (from statuses where not delayed and time between since + 12 and until)
union all
select received, client, aircraft, 'told twice' from told where bytes is null and lost_at is not null;

-- promise: lost is deserved
-- `lost` comes only 10 s after the last message that a client was told of, and with none between.
-- One between is excused if the cluster was then `delayed`, since a stalled node may have held it.
with heard as (
    select v.aircraft, bytes, first_seen, lead(first_seen) over (partition by v.aircraft order by seq) as next
    from verdicts v join messages using (bytes) where revision = 0
    qualify bool_and(plain) over (partition by v.aircraft)
),
early as materialized (
    from told join heard using (aircraft, bytes) where lost_at is not null and least(lost_at, next) < first_seen + 10
),
shown as (select distinct round(time) as second from statuses where delayed)
select lost_at as time, client, aircraft, least(lost_at, next) - first_seen as unheard_s
from early
where lost_at < first_seen + 10
    or not exists (from shown where second between first_seen + 9 and first_seen + 11);

-- promise: streams stay alive (speed)
-- An open stream gives a status or a comment every second, whatever has failed behind its gateway.
select received - pause_s as time, client, url, pause_s from pauses
where mine(client) and not exists (
    select 1 from faults, unnest(hushed) as gateways (base)
    where starts_with(url, base || '/') and received between began and ended + 5
);

-- promise: delay is shown
-- No status says that all is on time while a verdict is over 5 s late.
with late as (from waits where wait_s > 5), calm as (from statuses where not delayed)
select w.time, w.client, id, wait_s, s.time - w.time as called_on_time_after_s
from late w asof join calm s on s.client = w.client and s.received < w.received
where s.time > w.time + 5;

-- promise: on time (speed)
-- With no fault, and from 20 s after a repair, verdicts come within 5 s and none is called delayed.
-- An alert comes within 5 s of the first verdict that names its incident.
with late as materialized (from waits where wait_s > 5),
shown as materialized (from statuses where delayed and mine(client)),
named as (select client, incident, min(received) as time from received group by all),
alerted as materialized (
    select time, client, incident, received - time as wait_s from named join alerts using (client, incident)
    where state = 'opened' and wait_s > 5 and client not like '%.latecomer'
)
select time, client, id, wait_s from late where not excused(time)
union all
from alerted where not excused(time)
union all
select received, client, 'called delayed', lag_s from shown
where not excused(received) and received > (select began from run);

-- promise: no false clean
-- No message that is 100 km or more out is clean, and none is called clean that coarsely.
select time, id, error_km, resolution_km from verdicts join messages using (bytes)
where verdict = 'clean' and (error_km >= 100 or not coalesce(resolution_km <= 100, false));

-- promise: no false incident
-- Only an aircraft that has been spoofed has an incident.
select issued as time, incident from incidents left join episodes using (aircraft)
where aircraft not in (from flooded) and (onset is null or issued < onset);

-- promise: one incident an episode
-- Never two, and one for every gross spoof of which 20 messages were each heard by 6 in good time.
select max(issued) as time, aircraft, count(*) as incidents from incidents
where aircraft in (select aircraft from episodes) group by aircraft having count(*) > 1
union all
select min(time), aircraft, 0 from messages anti join incidents using (aircraft)
where plain and error_km >= 150 and copies >= 6 and last_seen < time + 2
group by aircraft having count(*) >= 20;

-- promise: closes when cleared
-- An incident closes after 30 s of clean verdicts with no suspect among them, or 30 minutes unheard.
-- It never closes sooner, and does not outlast 32 s of unbroken clean ones, or 31 minutes unheard.
with named as (
    select *, max(issued) filter (verdict = 'suspect') over story as doubted,
        verdict != 'clean' or dated > lag(dated) over story + 2 as breaks
    from verdicts where incident is not null and (revision = 0 or verdict = 'suspect')
    window story as (partition by incident order by issued, seq)
),
cleared as (
    select *, dated - min(dated) filter (verdict = 'clean') over (partition by incident, doubted) as clean_s,
        count_if(breaks) over (partition by incident order by issued, seq) as stretch
    from named
),
closed as (select distinct incident, verdict_id as id, issued as time from alerts where state = 'closed')
select time, incident, 'too soon' as what from closed join cleared using (incident, id)
where time < dated + 1800 and not (verdict = 'clean' and clean_s > 29.99)
union all
select max(issued), incident, 'still open' from cleared where verdict = 'clean'
group by incident, stretch having max(dated) > min(dated) + 32
union all
select max(v.issued), i.incident, 'never closed'
from (from incidents anti join closed using (incident)) i join verdicts v using (aircraft)
where v.issued >= i.issued and revision = 0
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
select issued, id, 'not what was sent' from replayed join verdicts on id = v.id where hash(v) != content;

-- promise: no majority, no pretence
-- With no majority, nothing new is judged, feeders are turned away, and clients are told.
select m.time, 'judged' as what from waits m join outages on m.time > began and received < ended
union all
select opened, 'kept a feeder' from connections join outages
    on opened < ended - 2 and coalesce(closed, 'inf') > ended and ended > began + 10
anti join unaware using (part, number, began)
where mine(receiver) and not exists (
    from crashes k where k.address = connections.address and k.time < ended and k.repaired > began
)
union all
select began, 'told nobody' from outages
where mine(began) and not mute and not exists (from statuses where delayed and received between began and ended);

-- promise: status is true
-- `status` fails while a node is down, and passes again with no help but the repair.
select began as time, called_ready, recovered from faults where mine(began) and (called_ready or not recovered);

-- promise: bounded memory
-- Stalled clients swell no node by more than 200 MiB. A flood may also fill a gateway's 256 MiB ring.
select min(m.time) as time, node, max(mib) - arg_min(mib, m.time) as grew_mib
from memory m join faults on harmless and m.time between began and ended
where mine(pid)
group by pid, node, name, began having grew_mib > 200 + if(name = 'flood', 256, 0);
