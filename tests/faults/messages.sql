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
