# The name of a column without `AS` meant another column

**How it showed.** By hand, after an attacker had noticed that our headings differ from PostgreSQL's. `select (select state from jobs …) from tasks order by state` was ordered by the tasks' states.
`select (select job from (select j.job::text from jobs j …) x) from jobs` gave the outer row's `job`. And `select count from (select count(*) from jobs) x` failed. Generated queries name every column, and so never showed it.

**Cause.** PostgreSQL gives each column a name: a cast's or a subquery's is that of its column, a `CASE`'s that of its `ELSE`. We did so only for the outermost query, and only for casts and calls. Elsewhere DataFusion looked for the name in the tables.

**Fix.** `headings::name_of` follows PostgreSQL. A subquery in `FROM` or `WITH` has those names written out, and a key that is such a name becomes a position (`syntax/outputs.rs`).
A subquery of `*`, whose name we do not know, is refused where that name could matter.

**Test.** Sixteen queries in `relational/everyday.sql`, and one in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** Some headings that were `?column?` are now PostgreSQL's, such as `case`, `exists` or `int4`. That changes the keys of `--json` for them.
