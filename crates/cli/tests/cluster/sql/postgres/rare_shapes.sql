-- Shapes that `shapes.txt` does not make. Each is tried with several of its tables in place of T and U.
select * from T intersect all select * from U
select * from T except all select * from U
select a from T except all select a from U intersect all select b from T
select a from T union select b from U except select a from U union all select b from T
select a from T union all select 1.5 from U union all select null
select null union all select a from T
select * from T o where exists (select a from U i where i.b = o.b except all select b from U)
select a, b from T order by a fetch first 2 rows with ties
select a, b, c from T order by a, b, c offset 1 row fetch next 2 rows only -- in order
select a, b, c from T order by a, b, c fetch first row only -- in order
select a, b, c from T order by a, b, c limit (select count(*) / 2 from U) -- in order
select a, b, c from T order by a, b, c limit 1 + 1 offset 2 - 1 -- in order
select a, b, c from T order by a using >, b, c -- in order
select a, b, c from T x order by (select count(*) from U i where i.a = x.a), a, b, c -- in order
select a, b, c from T order by a is null, -a, b, c -- in order
select a from T x group by a order by exists (select 1 from U i where i.a = x.a), a -- in order
select a, sum(b) over (order by a range between 1 preceding and 1 following) from T
select a, sum(b) over (order by a desc range between 2 preceding and 1 preceding) from T
select a, count(*) over (order by a nulls first range between 1 following and unbounded following) from T
select a, count(*) over (order by a range between unbounded preceding and 1 preceding) from T
select a, sum(b) over (order by a groups between 1 preceding and 1 following exclude group) from T
select a, count(*) over (order by a range unbounded preceding exclude ties) from T
select a, b, count(*) over (rows between unbounded preceding and unbounded following exclude current row) from T
select a, percent_rank() over (order by a), cume_dist() over (order by a desc) from T
select a, b, lag(b, -1) over w, lead(b, 0) over w, lead(b, -2, a) over w from T window w as (order by a, b, c)
select a, b, lag(a, b) over (order by a, b, c) from T
select a, b, nth_value(a, b + 1) over (order by a, b, c) from T
select a, b, ntile(a + 1) over (order by a, b, c) from T where a is not null
select a, b, lag(b, 1, a) over (order by a, b, c), lag(b, null) over (order by a, b, c) from T
select a, string_agg(c, ',') over (order by a, b, c rows 1 preceding) from T
select a, bool_and(b > 1) over (order by a, b, c rows 1 preceding), avg(b) over (order by a, b, c rows 1 preceding) from T
select a, rank() over (order by sum(b)), grouping(a) from T group by rollup (a)
select a, sum(b) over (partition by (select max(a) from U)), sum(b) over (partition by 1 order by 2) from T
select a, sum(sum(b)) over (), count(*) over () from T group by a having count(*) > 1
select distinct on (rank() over (order by a)) a from T
select distinct on (a % 2) a, b from T order by a % 2, a, b
select distinct on (1) a, count(*) from T group by a, b order by 1, 2 desc
select distinct on (true) a, b from T order by true, a, b
select percentile_disc(0.5) within group (order by a), percentile_cont(0.25) within group (order by b desc) from T
select a, mode() within group (order by b) from T group by a
select rank(2) within group (order by a) from T
select string_agg(distinct c, ',' order by c desc), count(distinct a), count(distinct b), sum(distinct a) filter (where b > 0) from T
select count(distinct (a, b)) from T
select a, count(distinct b), count(distinct c) from T group by cube (a)
select a, b, count(*) from T group by distinct rollup (a, b), rollup (a)
select a, b, c, count(*) from T group by rollup ((a, b), c)
select a, b, c, count(*) from T group by cube (a), rollup (b, c)
select a, b, count(*) from T group by grouping sets (rollup (a), cube (b), ())
select a, b, count(*) from T group by (a, b)
select count(*) from T group by ()
select count(*) from T where false group by grouping sets ((), ())
select a, count(*) from T where false group by rollup (a)
select a, count(*) from T group by rollup (a) having grouping(a) = 1 or count(*) > 1
select count(*) from T x group by (select max(b) from U i where i.a = x.a)
select count(*) from T x group by a in (select a from U)
select * from T x full join U y using (a)
select * from T x full join U y using (a, b) full join T z using (a, b)
select a, b from T x right join U y using (a, b) where a is not null
select j.a from T x join U y using (a) as j
select * from (T x join U y using (a, b, c)) j where j.a > 1
select * from T x natural full join (select a as d from U) y
select x.a, y.a, z.a from T x left join U y left join T z on z.b = y.b on y.a = x.a
select x.a, y.a, z.a from T x, U y right join T z on z.a = y.a where x.b = z.b
select x.a, y.one from T x left join (select a, 1 as one, coalesce(b, 5) as b from U) y on x.a = y.a where y.one is null or y.b = 5
select x.a, y.a from T x full join U y on x.a = y.a and x.b > 0 and y.b < 2
select x.a, y.a from T x full join U y on false
select x.a, y.a from T x join U y on x.a between y.a and y.b or x.a in (y.b, y.a + 1)
select x.a, y.a from T x join U y on x.a::numeric / 2 = y.a::float8
select x.a, g from T x, generate_series(1, x.a) g
select x.a, g from T x left join lateral generate_series(x.a, x.b) g on true
select a, generate_series(1, a) from T
select generate_series(1, 2), generate_series(1, 3) from T
select x.a, v.n from T x, lateral (values (x.a), (x.b)) v(n)
select x.a, l.n, m.n from T x, lateral (select x.a + 1 as n) l, lateral (select count(*) as n from U i where i.a = l.n) m
select x.a, l.* from T x left join lateral (select b, c from U i where i.a = x.a order by b, c limit 1 offset 1) l on true
select x.a, l.* from T x, lateral (select b, row_number() over (order by b) from U i where i.a >= x.a) l
select x.a, l.* from T x, lateral (select b, count(*) from U i where i.a = x.a group by rollup (b)) l
select * from T where (a, b) in (select a, b from U)
select * from T where (a, b) not in (select a, b from U)
select * from T where (a, b) in ((1, 1), (2, null))
select * from T where (a, b) < (2, 2)
select * from T where (a, b) is not null
select * from T where (a, b) = (select max(a), max(b) from U)
select * from T where a not in (values (1), (null))
select * from T where a in (values (1), (2))
select * from T where a = any (array[1, null])
select * from T where c like any (select c from U)
select * from T where a between (select min(b) from U) and (select max(b) from U)
select a, a in (select a from U), a not in (select b from U), a > all (select b from U), null in (select a from U) from T
select a, (select b from U i where i.a = x.a) from T x
select a, case when a > 9 then (select b from U) end from T
select a, (select (select count(*) from T k where k.a = x.a and k.b = i.b) from U i order by i.a, i.b limit 1) from T x
select a, (with w as (select * from U i where i.a = x.a) select count(*) from w, w v) from T x
select a, (select count(*) from U i full join T k on i.a = k.a and k.b = x.b) from T x
select a, count(*) filter (where b in (select b from U)), sum((select count(*) from U i where i.a = x.a)) from T x group by a
select a, (select count(*) from U i where i.a = x.a) from T x group by rollup (a)
select a from T x where not exists (select from U i where i.a = x.a offset 1)
select a from T x where exists (select max(b) from U i where i.a = x.a) and not exists (select 1 from U i where i.a = x.a limit 0)
select count(*) from (select from T) x
select count(*) from (select from T union select from U) x
select count(*) from (table T) x
select * from (values (1, 'a'), (null, null), (2.5, 'b')) v(a) join T using (a)
select * from (values ((select max(a) from T)), ((select count(*) from U))) v
select * from (select a, a, b as a from T) x
select x.*, y.* from T x(d) join U y(e, f) on d = f
with recursive w(n) as (select a from T union select (n + 1) % 4 from w) select * from w
with recursive w(n) as (select 1 union all select n + 1 from w where n < 4) select * from w x join w y on x.n = y.n + 1 left join T on a = x.n
with recursive w(n) as (select 1 union all select n + 1 from w where n < 4 and exists (select 1 from T where a = n)) select * from w
with recursive w(n) as (select 1 union all select distinct n + 1 from w, T where n < 4) select * from w
with recursive w(n) as (select 1 union all select n + 1 from w where n < 3), v(m) as (select n from w union all select m * 2 from v where m < 5) select * from v
with recursive w(n, k) as (select a, 0::int8 from T union all select n + 1, count(*) over () from w where n < 4) select * from w
with recursive w(n) as (select 1 union all select n + a from w, (select a from T order by a limit 2) t where n < 4 and a > 0) select * from w
with recursive w(n) as (select 1 union all select n + 1 from w where n < 3) cycle n set seen using path select n, seen from w
with w as not materialized (select a, row_number() over (order by a) n from T) select * from w x join w y on x.n = y.n - 1
