-- One query to a line. Each must have PostgreSQL's answer, or fail there too if it says so.
select to_char(timestamp '2027-01-02 03:04:05', 'YYYY-MM-DD HH24:MI')
select (timestamptz '2027-07-01 02:00:00+00' at time zone 'America/New_York')::date
select (2 ^ 10)::int
select 2.7::int
select 9223372036854775807 + 1 -- fails
select 1.0 / 0 -- fails
select extract(epoch from interval '1 day 2 hours')::int
select extract(minute from timestamp '2027-01-02 03:04:05' - timestamp '2027-01-02 01:00:00')::int
select date '2027-01-10' - date '2027-01-01'
select extract(dow from date '2027-01-03')::int
select round(2.5)::int
select substr('abcdef', 0, 3)
select 'a' || null is null
select log(100)::int
select 7 / 2

select 2147483647 + n from stored -- fails
select sum(9223372036854775807 - slots), avg(slots), sum(slots::int) from tasks
select sum(9223372036854775807 - slots)::bigint from tasks -- fails
select abs(-9223372036854775807 - slots) from tasks where slots = 1 -- fails
select -(-32767 - slots)::int2 from tasks where slots = 1 -- fails
select count(*) from tasks where 1 / (slots - 7) > 0 -- fails
select count(*) from tasks where slots::float8 / (slots - 7) > 0 -- fails
select sum(f * 1e308) from stored -- fails
select sum(case when slots <> 7 then 100 / (slots - 7) end) from tasks
select -2 ^ 2, 2 ^ 3 ^ 2, -2147483648, 1 is distinct from 1 or true, not 1 = 2, 'a' || 1 + 2
select 0.1 + 0.2, 1 / 3.0, 0.1::float8 + 0.2, 1e23::float8, round(100.0 * 7 / nullif(9, 0), 1), 5 % -3
select 1 union select 2.5
select 10k -- fails
select slots::text from tasks order by slots limit 3
select * from (select slots::text from tasks order by slots limit 3) first
select -slots as slots, id from tasks order by slots limit 3
select id, sum(slots) as slots from tasks group by id order by sum(slots) desc limit 3
select n from edges where 1 not in (select i4 from stored)
select id from tasks where slots not in (select n from edges) and (slots in (select i4 from edges) or slots > 18)
select n from stored where i2 not in (2, 1, 5, null) and i2 in (3, 7, 8, 9)
select pg_size_pretty(sum(slots * 1000000)), round(avg(slots), 2), round(avg(slots::float8)::numeric, 2) from tasks
select percentile_cont(0.99) within group (order by f), round(stddev(f)::numeric, 6) from stored
select date_trunc('hour', tz), count(*), max(tz) - min(ts), avg(v) from stored group by 1
select date_bin('5 minutes', tz, '2000-01-01'), to_char(tz at time zone 'Europe/Paris', 'Dy DD Mon HH24:MI') from stored
select to_char(v, 'DD HH24:MI:SS'), date_trunc('second', v / 7), extract(epoch from v), v > '1 day' from stored
select split_part(s, '/', -1), substring(s from '[0-9]+$'), regexp_replace(s, '[0-9]+', 'N', 'g'), s ~ '^t1' from stored
select d, count(*) from edges where n <> 2 group by d order by d desc limit 9
select distinct f * 2 as twice from stored order by twice limit 5
select distinct on (b) b, n, v from stored order by b, v desc limit 9
select n, sum(i8) over (order by n), avg(d) over (order by n rows 2 preceding), tz - lag(tz) over (order by n) from stored
select round(avg(n) / avg(avg(n)) over (), 2) from stored group by b
select b, i2 + 1, grouping(b), count(*) from stored group by rollup (b, i2 + 1)
select n from stored where d > (select avg(d) from stored) and exists (select 1 from edges where edges.i4 = stored.i8)
select n from stored where n in (select d from edges) order by 1 limit 2 + 1 offset 0
select id, null as size from tasks union all select id, slots from tasks
select count(*), sum(g) from generate_series(1, 2 * 50, 3) g
select g, g::date from generate_series(timestamptz '2027-01-31', '2027-05-01', interval '1 month') t(g)
with recursive t(n, half) as (select 1, 1.0 union all select n + 1, half / 2 from t where n < 5) select * from t
select string_agg(upper(chr(c)) || lower(chr(c)), '' order by c) from generate_series(1, 400) c
select upper('ᾀᾳß')
select now() = current_timestamp, now() - interval '1 hour' < now(), current_date = now()::date
select * from (select id from tasks order by slots desc) v limit 2
with v as (select id from tasks order by slots desc) select * from v limit 2
select string_agg(distinct id, ',') from tasks
select id, rank() over w from tasks window w as (partition by slots % 2 order by slots)
select id from tasks t where exists (select 1 from tasks u where u.slots = 2 * t.slots limit 1) order by id
select id from tasks t where slots in (select max(slots) from tasks)
with sample as (select id from tasks order by random() limit 5) select count(id) from sample
select count(*) from tasks a join tasks b -- fails
select id, a.slots from tasks z left join (select * from tasks where slots = 1) a using (id)
select id, n from tasks t left join lateral (select count(*) as n from tasks u where u.id = t.id) v on n > 0
select id, rank() over (order by slots) from tasks t where exists (select 1 from tasks u where u.slots = 2 * t.slots)
select count(*) from (select id from tasks order by slots) v

select sum(slots) from (select slots from (select slots from tasks order by slots desc offset 3) v order by -slots % 7, 1 limit 5) w
select string_agg(id, '' order by id) from (select distinct on (slots % 5) id from tasks order by slots % 5 desc, id offset 3) v
select n, k from (select 'x' as k, slots % 2 as n from tasks) v group by cube (n, k) order by k nulls first, n limit 9
select k, count(*) from (select 1 as k) one right join tasks on slots % 2 = k group by k
select count(*) from stored x join stored y on x.b is not distinct from y.b join stored z on z.n = y.n
select count(*) from tasks having (select max(slots) from tasks) > 99
select id, n from tasks left join (select count(distinct slots) as n from tasks) v on false
select v.b, count(*) from tasks left join (select b, count(*) as n from stored group by b) v on slots = n group by v.b
select v.b, n from tasks left join (select b, count(*) as n from stored group by b) v on slots = n order by 1, 2 limit 99
select v.b, n from tasks left join (select b, count(*) as n from stored group by b) v on slots = n order by 1, 2 desc limit 99

select id from tasks t where exists (select count(*) from tasks u where u.slots = 2 * t.slots)
select id from tasks t where 0 in (select count(*) from tasks u where u.slots = 2 * t.slots)
select id from tasks t where exists (select 1 from tasks u where u.slots = t.slots offset 1)
select id from tasks t where 1 in (select row_number() over (order by id) from tasks u where u.slots = t.slots)
select id from tasks t where exists (select 1 from tasks left join (select 1 as x from tasks u where u.id = t.id) v on true)
select * from (select slots, id from tasks) z left join (select id from tasks where slots = 1) a using (id)
select (select 1 from tasks u where u.slots = 2 * t.slots having count(*) = 0) from tasks t
select (select max(u.slots + t.slots) from tasks u where u.id = t.id) from tasks t
select t.id from tasks t left join tasks u on exists (select 1 from tasks v where v.id = t.id)
select id from tasks t where exists (select 1 from tasks u where exists (select 1 from tasks v where v.id = t.id))
select id, n from tasks t, lateral (select slots as n from tasks u where u.id = t.id limit 1) v order by 1
with r as (select random() as x) select a.x = b.x from r a, r b
select (select id from tasks u where u.slots >= t.slots) from tasks t -- fails
select sum(slots) / 8 from tasks
select id from tasks where id in (select id from tasks t join tasks u on t.slots = u.slots + 1) -- fails
select id from tasks t where exists (select 1 from (select 1 as n) t where t.slots = 1) -- fails
with recursive r(n) as (select 1 union all select n + 1 from r where n < 9 limit 2) select * from r -- fails
(select id from tasks order by id limit 3) limit 2 -- fails
select id, slots as id from tasks order by id -- fails
select max(id), max(slots) from tasks group by slots % 2 order by max -- fails
select distinct on (id) id, slots as id from tasks -- fails
select id, slots as id from tasks union all select 'x', 0 order by id -- fails
select t.id from (select * from tasks a join tasks b on a.slots = b.slots + 1) t -- fails
with t as (select * from tasks a, tasks b) select * from t order by id -- fails
select t.a, t.b from (select 1 as a) t, (select 2 as b) t -- fails
select count(*) as n from tasks having n > 1 -- fails
select slots % 2 as k, count(*) as slots from tasks group by rollup (k) having min(slots) > 0
select (select max(z) as slots from (values (1), (2)) t(z) having tasks.slots > 2) from tasks
select trim(leading substr('xy', 1, 1) from 'xax'), t.isnull from (select 1 as isnull) t
select É, é from (select 1 as É, 2 as é) t
select slots from tasks start with slots = 1 connect by slots = 1 -- fails
select count(distinct k), sum(n) from (select k, count(*) as n from (select floor(random() * 3) as k from generate_series(1, 2000) g) t group by k) s
select count(*) from (select distinct on (slots % 2) id from tasks order by slots % 2, random()) t
select bool_and(n = 100) from (select g % 50, count(*) as n from generate_series(1, 5000) g group by 1 having random() < 0.5) t
select bool_and(n = 1000) from (select count(*) over () as n from generate_series(1, 1000) g) t where random() < 0.5
select count(distinct g), count(distinct h) from generate_series(1, 60) g, generate_series(1, 70) h where random() < 0.5 and h > 10
select count(*) between 1 and 49 from generate_series(1, 50) g where exists (select 1 from tasks where slots = 1 + g * 0 and random() < 0.5)
-- INTERSECT and EXCEPT give the wider of two integers.
select n << 31 from (select 1 as n intersect select slots from tasks) t
select n << 31 from (select 1 as n except all select -slots from tasks) t
select g from generate_series(18, 22) g except select slots from tasks
-- An aggregate belongs to the nearest query whose columns it names, however deep in its subqueries.
select (select max(t.slots + (select (select u.slots))) from tasks u) from tasks t where slots < 3
-- Conditions that mean a plainer one, also where they are null.
select b, true = b, b = false, b <> true, false <> b, (i4 = i8) = false, coalesce(b, false), coalesce(null, b, false) from edges
select n, i4 between i2 and i2, s not between s and s, d between d and d, case when n = 1 then 0 when true then i4 end from edges
select x.n, y.n from edges x left join edges y on coalesce(x.i2 = y.i2, false) and (x.b and y.b is true) is true
select n from edges where not coalesce(b, false) and (b is true) = false
-- Subqueries in VALUES.
values ((select max(slots) from tasks), 'x'), (2.5, (select min(id) from tasks)), (null, null), ((select 1 where false), 'y')
values (exists (select 1 from tasks)), (77 in (select slots from tasks)), (null)
select t.id, v.n from tasks t, lateral (values ((select count(*) from tasks u where u.slots < t.slots)), (7)) v(n) where slots < 4
select string_agg(n::text, ',') from (values (5), ((select 1)), (3), ((select 9))) v(n)
select count(distinct x) from (values ((select random())), ((select random()))) v(x)
values (1), ((select slots from tasks)) -- fails
-- A subquery in the ON of a lateral join.
select t.id, l.n from tasks t left join lateral (select u.slots as n from tasks u where u.slots / 2 = t.slots) l on l.n in (select slots * 3 from tasks) where t.slots < 5
select t.id, l.n from tasks t left join lateral (select count(*) as n from tasks u where u.slots < t.slots) l on l.n not in (select slots from tasks v where v.slots > t.slots - 2 * (t.slots % 2)) where t.slots < 5
-- A list that begins with a subquery, and a query that begins with parentheses.
select id from tasks where slots in ((select min(slots) from tasks), (select max(slots) from tasks))
select id, slots not in (((select 1)) + 1, 3), slots in ((select 1 where false), 3), position('1' in ((select '') || id)) from tasks
select id from tasks where slots in ((select slots * 7 from tasks)) or slots in ((select 1) union (select 2)) or slots in ((select slots from tasks) order by 1 desc limit 1) order by id
select id from tasks where slots in ((select slots from tasks), 3) -- fails
-- What the manual says to write for grouping(expression), and to guard a division.
select k, grouping(k), count(*) from (select slots % 2 as k from tasks) t group by rollup (k)
select id from tasks where slots = 3 or 10 / nullif(slots - 3, 0) > 0
select id from tasks where case when slots = 3 then true else 10 / (slots - 3) > 0 end
select n, n = any (array[1, 2.5]), n <> all (array[2, null::int]), not n = any (array[-1, 3]) from (values (1), (2), (3), (null)) t(n) order by n
select count(*) from tasks where id = any (array['t1', 't2', null]) and id <> all (array['a'::text, 'b' || 'c'])
select 1 + 1 = any (array[2]) is true
select 1 = any (array['1']) -- fails
select 1.5 = any (array[1, '1.5']) -- fails
select oid::bigint, typname::text, typarray::bigint, format_type(oid, null) from pg_type where typname in ('bool', 'int2', 'int4', 'int8', 'numeric', 'float8', 'text', 'date', 'timestamp', 'timestamptz', 'interval') order by 1
select initcap(s), initcap('hELLO wOR-ld 2nd o''éa'), bit_length(s), quote_literal(s), quote_literal('a''b\c') from edges
select format('%s of %s is 100%%, %L', s, s, s), format(s) from edges where n <> 5
select format('%s and %s', 'a') -- fails
select width_bucket(f, 0::float8, 2::float8, 4), width_bucket(i8, 0, 10, 5) from edges
select gcd(i4, 14), gcd(i8, i8 + 6) from edges
select justify_hours(v), justify_hours(v * 40), justify_hours(interval '3 days' - interval '1 hour'), justify_hours(-v) from edges
select s = any ('{abc, "a,b%é",""}'), s <> all ('{ABC,NULL}'), s = any ('{"\a\bc","NULL"}'), s = any (null) from edges
select i4 = any ('{7,-7}'), day <> all ('{2027-01-31}'), i4 = any ('{}'), i4 <> all ('{}'), not i4 + 1 = any ('{}') from edges
select i4 = any ('{1.5}') from edges -- fails
select s = any ('{a,}') from edges -- fails
