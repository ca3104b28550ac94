-- One query to a line. Each must be answered, as PostgreSQL answers it.

-- A path without its first slash
select count(*) from files where directory || '' = 'a/d0'
select path from files where directory = 'a/d0'
select path from directories where path = 'never-made'
select path, size from files where path = 'old/a/large'
select count(*) from blocks where path like 'a/%'
select job from jobs where job in (select path from directories) and job = 'good'

-- Constants that an outer join or a ROLLUP makes null
select j.state, count(*) from tasks t left join jobs j on j.job = t.job and j.state like 'fail%' group by j.state
select j.state, count(*) from tasks t left join jobs j on j.job = t.job and j.state = 'failed' group by j.state
select distinct j.state from tasks t left join jobs j on j.job = t.job and j.state = 'failed'
select t.job, j.state from tasks t left join jobs j on j.job = t.job and j.state = 'done' order by j.state, t.job limit 1
select job, state, count(*) from tasks where job = 'bad' group by rollup (job, state)

-- Columns of one name inside a subquery
select job from jobs j where exists (select 1 from tasks t join files f on f.writer = t.id where t.state = 'failed' and f.job = j.job)
select job from jobs j where exists (select * from tasks t join files f on f.writer = t.id where t.state = 'failed' and f.job = j.job)
select job from jobs j where not exists (select * from tasks t join files f on f.writer = t.id where t.state = 'failed' and f.job = j.job)
select job, (select count(*) from tasks t join files f on f.writer = t.id where t.job = j.job and f.job = j.job) from jobs j
select count(*) from tasks t where exists (select 1 from tasks a join tasks b on a.job = b.job where a.job = t.job and a.id = t.id and b.id > t.id)
select job from jobs j where exists (select 1 from tasks j where j.state = 'failed') and job in (select job from tasks)
select id from tasks where id in (select task from dependencies where job = tasks.job)
select job from jobs where job in (select jobs.job from jobs where failed > 0)
select (select count(*) from generate_series(1, 3)), (select count(*) as n from generate_series(1, 5)), 1 in (select * from generate_series(1, 2) g), 1 in (select * from generate_series(2, 3) g)
select * from (select (select count(*) from generate_series(1, 3) g) as a) x, (select (select count(*) from generate_series(1, 5) g) as b) y

-- NOT IN, with nulls
select count(*) from tasks where worker not in (select worker from workers)
select count(*) from tasks where worker not in (select worker from workers) or slots > 1
select path from files where job not in (select job from jobs) or size > 99
select count(*) from tasks where id not in (select writer from files where size < 4) or slots > 1
select job from jobs j where job not in (select error from tasks t where t.job < j.job)
select count(*) from jobs where 'x' not in (select writer from files)
select count(*) from tasks where error not in ('a', 'b', 'c', 'd') or error not in ('e', 'f', 'g', 'h')
select id, worker not in (select worker from leases), id in (select writer from files), slots > all (select size from files where size < 2) from tasks
select count(*) from tasks where worker not in (select worker from leases where false)
select count(*) from tasks t where id not in (select task from dependencies d where d.job = t.job)
select count(*) from tasks where upper(id) not in (select upper(writer) from files where writer is not null)

-- Subqueries that depend on the row
select job from jobs j where 0 = (select count(*) from files f where f.job = j.job)
select count(*) from (select job, (select count(*) from tasks t where t.started_at::date = j.finished_at::date) as n from jobs j) x where n >= 0
select job from jobs j where 0 in (select count(*) from files f where f.job = j.job)
select job from jobs j where exists (select 1 from files f where f.job = j.job having count(*) = 0)
select job from jobs j where exists (select 1 from tasks t where t.job = j.job and t.state = 'done' offset 5)
select j.job, x.id from jobs j, lateral (select id, row_number() over (order by id, job) as n from tasks t where t.job = j.job) x where n = 1
select job from jobs j where exists (select 1 from tasks t left join (select * from files f where f.job = j.job) f on f.writer = t.id where f.path is null)
select job, exists (select 1 from files f where f.job = j.job), not exists (select 1 from tasks t where t.job = j.job and error is not null) from jobs j
select job, (select id from tasks t where t.job = j.job order by slots desc, id limit 1) from jobs j
select job, id, (select state from jobs j where j.job = t.job) from tasks t
select job, (select count(*) from jobs k where k.tasks < j.tasks) from jobs j
select job, (select count(*) + j.done from files f where f.job = j.job), (select coalesce(sum(size), -1) from files f where f.job = j.job) from jobs j
select job from jobs j where exists (select 1 from tasks t where t.job = j.job group by state having count(*) > 5)
select job from jobs j where not exists (select 1 from tasks t where t.job = j.job and not exists (select 1 from files f where f.job = j.job and f.writer = t.id))
select job from jobs j where exists (select 1 from tasks t where exists (select 1 from files f where f.job = j.job and f.writer = t.id))
select state from jobs j group by state having exists (select 1 from tasks t where t.state = j.state)
select count(*) filter (where exists (select 1 from files f where f.job = j.job)) from jobs j
select j.job, x.id from jobs j left join lateral (select id from tasks t where t.job = j.job and state = 'failed' order by id limit 2) x on x.id > 't1'
select j.job, x.path from jobs j left join lateral (select path from files f where f.job = j.job and f.size > j.done) x on true
select j.job, n from jobs j, lateral (select count(*) as n from files f where f.job = j.job) x
select j.job, t.id from jobs j left join tasks t on t.job = j.job and exists (select 1 from files f where f.job = t.job and f.writer = t.id)
select j.job, t.id from jobs j join tasks t on t.job = j.job and t.slots = (select max(slots) from tasks u where u.job = j.job and u.state = t.state)

-- USING
select job, count(path) from jobs left join files using (job) group by job
select job, count(path) from files right join jobs using (job) group by job
select * from (select job, count(*) as files from files where job is not null group by job) f full join (select job, done from jobs) j using (job)
select * from (select job from jobs) j left join (select count(*), job from files group by job) f using (job)
select * from (select path, job from files) f right join (select state, job from jobs) j using (job)
select * from (select 1 as a, 2 as k) z left join (select 3 as k, 4 as b) a using (k)
select * from (select id, job from tasks) t natural full join (select job, writer as id, size from files) f
select job, f.job, j.job, count(*) from files f full join jobs j using (job) group by job, f.job, j.job order by 1, 2, 3 -- in order
select job, count(*) from files f full join jobs j using (job) where job is distinct from 'good' group by job having job > 'a' or job is null order by job -- in order
select job, count(*) from jobs join tasks using (job) left join dependencies using (job) full join files using (job) group by job order by job desc -- in order
select count(*) from files right join jobs using (job) where exists (select 1 from workers where job = 'stuck') and not exists (select 1 from tasks where job = 'none')
select x.job, x.path from (files right join (select job from jobs) j using (job)) x
with f as (select job, size from files) select distinct on (job) job, size from f right join jobs using (job) order by job, size desc -- in order
select job, sum(size) over (partition by job) from files right join jobs using (job)

-- Large limits
select count(*) from (select id from tasks limit 1000 offset 2) x
select count(*) from (select id from tasks limit 9223372036854775807 offset 2) x
select count(*) from (select id from tasks where state = 'done' limit 9223372036854775807 offset 1) x
select count(*) from (select path from files limit 4294967296) x
select count(*) from (select id from tasks where state = 'done' offset 2) x
select id, job from tasks order by 1, 2 limit 9223372036854775807 offset 9 -- in order
select distinct id from tasks order by id limit 9999999999999999 -- in order

-- Intervals
select count(*) from jobs where finished_at + interval '30 hours' - finished_at > interval '24 hours'
select count(*) from jobs where finished_at + interval '30 hours' - finished_at > interval '1 day'
select count(*) from jobs where finished_at + interval '9000 hours' - finished_at < interval '1 week'

-- Nulls in joins
select count(*) from tasks a join tasks b on a.worker = b.worker where coalesce(a.error, '') = coalesce(b.error, '')
select count(*) from tasks a join tasks b on a.error is not distinct from b.error where a.worker = b.worker
select count(*) from tasks a join tasks b on a.error is not distinct from b.error join jobs j on j.job = b.job where a.state = 'done'
select count(*) from tasks where state = 'done' and (error is null) is distinct from false and job = 'bad'
select count(*) from jobs where sealed is distinct from false and failed > 0

-- Clauses that are easily dropped
select job, count(f.path) from jobs j left join files f using (job) group by job
select count(*) from (select distinct on (1) job from tasks) x
select count(*) from tasks having (select count(*) from jobs) = 99
select count(*) from tasks having count(*) = 1 and count(*) = 2
select string_agg(distinct job, '<' order by job) from (select job from jobs order by job desc limit 9) x
with some_rows as (select random() as r from tasks) select count(*) from some_rows a join some_rows b using (r)
select distinct on (1) job, id from tasks order by 1, 2 desc -- in order
select string_agg(job, '<' order by job), string_agg(job, '>' order by job desc) from (select job from jobs order by job desc limit 9) x
with some_rows as (select job, id from tasks limit 9) select count(*) from some_rows a join some_rows b using (job, id)
with drawn as (select random() as r) select count(distinct (select r + 0 * count(*) from drawn, tasks t where t.job < j.job group by r)) from jobs j

-- Repeated rows
select id from tasks except all select writer from files
select id from tasks intersect all select writer from files
select worker, error from tasks except all (select worker, error from tasks where slots > 1)
select slots / 2.0 from tasks intersect all select round(slots / 2.0, 1) from tasks where state = 'done'
(select distinct on (k) v from (values (1, 7), (2, 7), (3, 7)) t(k, v)) except all select 7
(select distinct on (k) v from (values (1, 7), (2, 7), (3, 7)) t(k, v)) intersect all select 7
select min(distinct run_ms), max(distinct run_ms) from tasks
select (select min(size) from files f join lateral (select job from jobs j where j.job < f.job) x on true) from jobs

-- Names that several tables have
select f.path, g.path from files f join files g on f.directory = g.directory where f.size > g.size + (select min(size) from files) and f.job = 'good' and g.job = 'good'
select t.id, l.id from tasks t join logs l on t.job = l.job and (t.id = (select min(id) from logs) or l.job = 'x') where t.state <> 'x' and l.attempt > 0
select count(*) from tasks where exists (select 1 from jobs where jobs.job = tasks.job and failed > 0)
select state from jobs j order by (select count(*) from files f where f.job = j.job), job in (select job from leases), job -- in order
select job, (select count(*) from tasks j, (select (select j.job) as x) v where j.job = v.x) from jobs j
select job, (with w as (select id from tasks t where t.job = j.job) select (select count(*) from w) from jobs j limit 1) from jobs j
select job from tasks where exists (select tasks.* from tasks join logs using (job) where tasks.slots > 1 and job = 'bad') and slots = 3
select g, (select max(g) from generate_series(1, 3) g) from generate_series(1, 2) g
select count(*) filter (where exists (select 1 from files f where f.job = j.job)), count(*) filter (where exists (select 1 from leases f where f.job = j.job)) from jobs j
select job in (select job from files), job in (select job from leases), count(*) from jobs group by job in (select job from files), 2
-- A subquery that has no row is null, though its column never is.
select (select coalesce(min(job), 'z'::text) from jobs having count(*) = 0) is null
select job from jobs where (select coalesce(min(job), 'z'::text) from jobs having count(*) = 0) is null
select job, (select coalesce(min(l.job), 'z'::text) from leases l where l.job = j.job having count(*) = 99) from jobs j
-- Aggregates of aggregates, of comparisons with subqueries, and in a subquery's order.
select count(*) filter (where n = 0), count(*) from (select count(*) as n from jobs) x
select count(*), min(case when t.job > all (select job from jobs where t.slots = 1) then 3 end) from tasks t
select job from jobs where tasks in (select (sum(tasks) + 0)::bigint from jobs group by job order by 1 limit 1)
-- A window's name means what its own SELECT says, also in ORDER BY.
select job, (select count(*) over w from tasks window w as (partition by state) order by 1 limit 1) from jobs window w as ()
select (select max(n) from (select rank() over w as n from jobs window w as (order by job)) x)
select state from tasks group by state window w as (order by state desc) order by count(*) over w, state -- in order
select job, sum(tasks) over w from jobs window w as (order by job desc) order by count(*) over w -- in order
select distinct on (count(*) over w) state from tasks group by state window w as (order by state) order by count(*) over w
-- Conditions that differ only by their parentheses.
select a, not (a is null) from (values (null::bool), (true)) t(a) group by a, 2 order by (not a) is null -- in order
select bool_and(not (a and b)), bool_and((not a) and b), bool_or(b or (a and a)), bool_or((b or a) and a) from (values (false, false), (false, true)) t(a, b)
select (slots = 1 or state = 'done') and attempts > 0, count(*) from tasks group by slots = 1 or state = 'done', attempts
select job, id from tasks where (job = 'bad' or job = 'good') and not (slots = 1 and id <> 't1') and slots not between 3 and 4
-- A column without AS has the name that PostgreSQL gives it, in ORDER BY and in the query around it.
select (select state from jobs j where j.job = t.job) from tasks t order by state -- in order
select case when slots = 1 then 9 else slots end from tasks order by slots -- in order
select distinct on (slots) case when slots = 1 then 2 else slots end from tasks
select job, (select count(*) from tasks t where t.job = j.job) from jobs j order by count, job -- in order
select (select job from (select j.job::text from jobs j order by 1 limit 1) x) from jobs
select (select count from (select count(*) from jobs) x) from (values (99)) t(count)
select * from (select abs(abs) from (values (-3), (2)) t(abs) order by abs limit 1) x
with c as (select job, count(*) from tasks group by job) select job, count from c order by count desc, job -- in order
select * from (select slots::int4 from tasks group by slots) x natural join (values (1), (8)) v(slots)
select * from (select slots::text from tasks order by tasks.slots desc limit 3) x
select * from (select job::text, count(*) from tasks join logs using (job) group by job order by job limit 1) x
select * from (select *, tasks::text, count(*) over (), count(job) over () from (select job, tasks from jobs) j) x
select (select count(*) from (select lower(job) from tasks group by lower) x) from (values (1)) t(lower)
select slots::int4 from tasks union all select 0 order by slots -- in order
with c as (select *, count(*) over (), 1, 2 from (select job, tasks from jobs) j order by job limit 2) select * from c where count > 0
with recursive r as (select count(*) from jobs union all select count - 1 from r where count > 2) select * from r
-- The right side of a UNION does not know the names of its left side.
select job, 0 as slots from jobs union all (select job, -slots from tasks order by slots desc, job limit 1)
select 'all' as name, 0 as job union all select distinct on (job) job, 1 from tasks
select 1 as b, 2 as a except (select a - 1, b - 1 from (values (2, 3), (9, 0)) t(a, b) order by a + 0 limit 1)
select (select sum(y) from (select 0 as x, 0 as n union all (select n, o.k from (values (2), (1)) t(n) order by n limit 1)) u(x, y)) from (values (5)) o(k)
select 1, 2, 3 union all select 0, 0, 0 union all select count(*), count(*), count(*) from jobs
-- A number in an aggregate's order is a constant.
select string_agg(id, ',' order by 1, id desc), string_agg(id, ',' order by (2), slots, id) from (select slots, id from tasks where job = 'good') t
select string_agg(c, ',' order by 1, a desc) from (values (1, 'x'), (2, 'y')) t(a, c)
-- Under WITH RECURSIVE, a UNION that is not recursive keeps its clauses.
with recursive first as (select job from jobs union select id from tasks order by 1 limit 2) select * from first
with recursive a as (select 1 as n), b(k) as (with c as (select 7) select * from c union all select n from a) select k from b
-- Parentheses around a whole query make no subquery.
(select job from jobs order by job limit 3) offset 1 -- in order
(select -tasks as tasks from jobs) order by tasks + 0 -- in order
select * from ((select job, id from tasks limit 2) order by job desc, id) t
(select distinct on (job) job, id from tasks) order by job, id desc -- in order
with recursive r(n) as ((select 1 union all select n + 1 from r where n < 3)) select * from r
-- One column may be there twice, and two may have one name as long as nothing names them.
select *, job, j.job from (select job, tasks from jobs) j order by job -- in order
select tasks + 1 as n, tasks + 1 as n from jobs group by n order by n -- in order
select * from (select job, job, tasks as job, 1, 1 from jobs) j
select * from (select j.job, t.job, t.id from jobs j join tasks t on t.slots = j.tasks) x where id > 'a'
with j(name) as (select job, tasks from jobs) select name, tasks from j
-- A table that is named with its schema is the nearest of that name, too.
select (select public.jobs.tasks from jobs order by job limit 1) from jobs
select job, (select max((select j.tasks + t.slots)) from tasks t) from jobs j
-- An order may repeat a column's expression, and name a column that an alias hides.
select distinct slots + 1, lower(job) from tasks order by slots + 1 desc, lower(job) -- in order
select distinct count(*) from tasks group by job order by count(*) -- in order
select job as tasks from jobs j order by j.tasks, tasks -- in order
select slots::text as slots, count(*) from tasks group by tasks.slots order by tasks.slots desc -- in order
select -t.slots as slots from tasks t join jobs using (job) order by slots + 0 -- in order
select * from (select job as tasks from jobs j order by j.tasks, job limit 2) x
-- A subquery's column that is an outer query's keeps its name.
select (select (select slots from (select o.slots) x) from (values (99)) m(slots)) from tasks o
select j.job, x.tasks from jobs j, lateral (select j.tasks) x
select (select o.slots from (values (1, 2), (2, 1)) t(slots, n) order by slots, n limit 1) from tasks o
-- A subquery's sorted rows reach string_agg in their order.
select string_agg(id, ',') from (select id, slots from tasks order by job desc, id) t where slots = 1
with t as (select job, id from tasks order by id desc, job) select job, string_agg(id, ',') from t group by job
select job, (select string_agg(id, ',') from (select id from tasks t where t.job = j.job order by id desc) x) from jobs j
select string_agg(job || id, ',') from (select distinct on (id) job, id from tasks order by id desc, job) t
-- Two comparisons of one column, of which one has its constant on the left, or a null.
select id from tasks where slots = 1 and 1 = slots
select id from tasks where slots between 1 and 2 and 1 < slots
select id from tasks where slots <= 2 and 2 > slots
select id from (select id, job, 'good'::text as wanted from tasks) t where job = 'good' and wanted = job
select id from (select id, slots, null::int8 as least from tasks) t where slots > 0 and slots > least
select t.id from tasks t join jobs j on t.job = j.job and 1 = t.slots where t.slots = 1
-- The first rows of a UNION ALL, by a key that is constant on each side.
select id, job from tasks where job = 'bad' union all select id, job from tasks where job = 'good' order by job desc, id desc limit 2 -- in order
select job, 'z' as k from jobs union all select job, 'a' from jobs order by job, k limit 1 -- in order
select a, 2 as k from (values (1), (2)) t(a) union all select a, 1 from (values (1), (2)) t(a) order by a, k limit 1 -- in order
select count(*), min(1::float8), count(*) from (values (1)) t union all select g as a, 2::float8, g as b from (values (1::int8), (2)) v(g) order by 2, 3, 1 -- in order
-- The first rows of a window, one of whose keys is constant.
select * from (select a, rank() over (partition by a order by b desc, c) as b, c from (select state as a, nullif(slots, 2) as b, id as c from tasks where slots = 1) t) r order by a, b, c limit 2 -- in order
-- The LIMIT of a sort above other sorts.
select * from (select * from (select slots, id, job from tasks order by slots, id, job limit 3) t order by slots, id, job desc) t order by slots, id, job limit 1 -- in order
select * from (select * from (select g % 3 as a, g from generate_series(0, 8) g order by a, g limit 3) t order by a desc) t order by a, g limit 1 -- in order
-- A condition over a union of which one side has no rows.
select * from (select * from (select slots from tasks) t(a) where 1 = 0 union all select * from (select g % 3 from generate_series(0, 3) g) t(a)) t where a = 1
select * from (select l.c, r.c as d from (select * from (select 1::int8 from tasks) t(c) union all select * from (values (1), (2)) t(c)) l left join (select slots % 5 from tasks) r(c) on l.c = r.c) t where d = 2
select * from (select slots as a, slots as b from tasks where false union all select * from (select a as b, b as a from (values (1::int8, 2::int8)) v(a, b)) t) u where a = 1
select * from (select slots as a, slots as b from tasks where false union all select * from (select 1::int8 as b, 2::int8 as a) t(a, b)) u where a = 1
select * from (select slots as a from tasks where false union all select * from (select * from (values (1), (2)) v(a) where a = 2) t) u where a = 2
-- A draw is made once, for a key, for coalesce and for each subquery.
select count(*) from (select id from tasks order by random() limit 3) t
select count(*) from (select id, count(*) over (partition by floor(random() * 2)) as n from tasks, generate_series(1, 20)) t where n < 300
select count(*), max(n) from (select row_number() over (order by random()) as n from tasks) t
select count(n) from (select coalesce(nullif(floor(random() * 2), 0), 5) as n from generate_series(1, 1000)) t
select (select random()) = (select random())
-- Both ends, with no letters named.
select trim(both from ' ' || id || ' '), trim(leading from ' x '), TRIM( TRAILING FROM ' x '), trim(from ' x '), trim(both 't' from id) from tasks
-- A join's condition that names several tables before it, and a WHERE that suggests another order.
select count(*) from jobs j cross join workers w join tasks t on j.failed + w.slots / 64 = t.slots where t.job = j.job
select * from (values (1), (2)) a(x) cross join (values (10), (20)) b(y) join (values (1, 11), (2, 12)) c(x, z) on a.x + b.y = c.z where a.x = c.x
-- A sort whose first key is constant.
select * from (select nullif(slots % 4, 3) as a, nullif(slots % 3, 0) as b, nullif(slots % 5, 4) as c from tasks where job = 'good') t where a = 1 order by a desc, c, b nulls first -- in order
-- A condition that guards another.
select id, job from tasks where slots <> 1 and 100 / (slots - 1) > 60
select * from (select slots - 1 as n from tasks where slots % 10 <> 1) t where 100 / n > 60
-- A key that is written twice, and a few of endless rows.
select slots, slots as again, job, count(*) from tasks group by 1, 2, job, tasks.job
with recursive r(n) as (select 1 union all select n + 1 from r) select * from r where n between 3 and 9 limit 2
-- A recursive UNION of rows that differ only in where their nulls are.
with recursive r(a, b, c) as (select * from (values (1, null::int, 1), (1, 1, null), (2, 2, 2)) v union select a, b, c from r) select * from r
with recursive r(a, b) as (select nullif(slots % 4, 3), nullif(attempts, 0) from tasks union select b, a from r) select * from r
with recursive o(n) as (select 1 union all select n + i.m from o, (with recursive r(m) as (select 1 union select 3 - m from r) select * from r) i where n < 4) select * from o
-- A key that an order repeats.
select job, string_agg(id, ',' order by slots desc, id, slots) from tasks group by job
select distinct on (job) job, id from tasks order by job, id desc, 1
select job, string_agg(id, ',' order by coalesce(null, slots) desc, slots, id) from tasks group by job
select distinct on (job) job, id from tasks order by job, coalesce(null, id) desc, id
select distinct on (coalesce(null, job), job) job, id from tasks order by coalesce(null, job), job, id desc
-- Tables whose order is decided outside their subquery.
with z as (select a.job x, b.id y, b.job, c.job w, c.slots from jobs a, tasks b, tasks c where b.id = c.id) select * from z where x = w
select * from (select a.job x, b.job y, c.job w, c.id, c.slots from jobs a, jobs b, tasks c) z where x = w and y = w and slots > 1
select a.job, b.job, c.id from jobs a join jobs b on a.job < b.job join tasks c on c.job = a.job
-- Comparisons that mean a plain one, and branches of a union that a constant rules out.
select id, slots between 2 and 2, slots not between 2 and 2, slots between 2 and 3, (worker = 'nobody') = true, nullif(slots, 1) between 2 and 2 from tasks
select * from (select 'job' k, job from jobs union all select 'task', id from tasks union all select null, id from tasks) u where k = 'job'
select count(*), max(n) from (select 1 k, count(*) n from jobs union all select 2, count(*) from tasks) u where k = 3
select j.job, u.id from jobs j left join (select 1 k, job, id from tasks) u on u.job = j.job and u.k = 2
-- A long chain, and a deep expression.
select job, id from tasks where id = 't3' or id = 't4' or id = 't5' or id = 't6' or id = 't7' or id = 't8' or id = 't9' or id = 't10' or id = 't11' or id = 't12' or id = 't13' or id = 't14' or id = 't15' or id = 't16' or id = 't17' or id = 't18' or id = 't19' or id = 't20' or id = 't21' or id = 't22' or id = 't23' or id = 't24' or id = 't25' or id = 't26' or id = 't27' or id = 't28' or id = 't29' or id = 't30' or id = 't31' or id = 't32' or id = 't33' or id = 't34' or id = 't35' or id = 't36' or id = 't37' or id = 't38' or id = 't39' or id = 't40' or id = 't41' or id = 't42' or id = 't43' or id = 't44' or id = 't45' or id = 't46' or id = 't47' or id = 't48' or id = 't49' or id = 't50' or id = 't51' or id = 't52' or id = 't53' or id = 't54' or id = 't55' or id = 't56' or id = 't57' or id = 't58' or id = 't59' or id = 't60' or id = 't61' or id = 't62'
select job, id from tasks where slots + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 + 1 = 62
-- Conditions that drop the nulls of an outer join, and one that does not. Branches that a constant rules out.
select a.job, a.id from tasks a left join tasks b on a.job = b.job where a.id = b.id and b.worker is not null
select j.job, t.id from jobs j full join tasks t on t.job = j.job and t.slots = 3 where t.slots < 3
select j.job, t.id from jobs j full join tasks t on t.job = j.job and t.slots = 3 where j.job <> 'good' and (t.slots = 1) is not true
select coalesce(null, worker, 'none', id), case when null then 1 when slots = 2 then 2 when true then 3 when slots = 1 then 4 else 5 end from tasks
select count(*) from (select 1 from tasks t, tasks u limit 100) t
-- The first rows of a union of which only one side can have nulls, whichever comes first.
select 'x' as b, id from tasks union all select error, id from tasks order by 2, 1 nulls first limit 9 -- in order
select 'x' as b, 'a' as id union all select error, id from tasks order by 2, 1 nulls first limit 9 -- in order
select error, id from tasks union all select 'x', 'a' order by 2, 1 nulls first limit 9 -- in order
