-- Undoes what history/archive/tables/{deriving,linking}.py leave out of the files.
create or replace view stored_receptions as
from read_parquet($receptions,
                  $options, filename = true, file_row_number = true)
union all by name select null::bigint id, null::bigint clock, null::float lag_s where false;
create or replace view stored_verdicts as
from read_parquet($verdicts, $options)
union all by name select null::varchar id where false;

create or replace view counted as
select * replace (coalesce(clock, sum(clock_step) over file)::bigint as clock),
       last(first_id ignore nulls) over sweep as run
from stored_receptions
window file as (partition by filename order by file_row_number),
       sweep as (partition by filename, server_time order by file_row_number);

create or replace view linked as
select receiver, server_time, clock, signal, flags, connection, message, used, own_frame,
       coalesce(id, run - 1 + row_number() over (partition by filename, run order by file_row_number)) as id,
       coalesce(lag_s, own_lag_s, (floor(server_time * 65536)::bigint - lag_floor - if(flags & 2 = 0,
           clock * 256 // 46875, (clock >> 30) * 65536 + clock % 1073741824 * 65536 // 1000000000
       )) // 512 / 128) as lag_s
from counted;

create or replace view receptions as
select r.* exclude (own_frame), coalesce(r.own_frame, v.frame) as frame
from linked r left join stored_verdicts v using (message);

create or replace view verdicts as
select v.* exclude (late_id) replace (
    coalesce(id, late_id, concat_ws('-', aircraft, seq, revision, floor(issued)::bigint)) as id,
    coalesce(v.receptions, used.ids, []) as receptions)
from stored_verdicts v left join (
    select message, list(id order by id) as ids from linked where used group by message
) used using (message);
