# A parameter had different types in different places

**How it showed.** With psycopg's untyped strings, `n >= $1 and n <= $2 and $1 <= $2` gave no rows in a named cursor, where PostgreSQL gives two. `with a as (select $1::int) select $1 > '9'` said that 10 > 9 is false.

**Cause.** Types were read from the plan of a plain query. Whenever that gave none, the parameter was bound as a quoted string, which each place then read in its own way. That happened for `DECLARE`, for a `WITH` query that the plan drops,
and after any planning error, as with a parameter in `generate_series`. The types that a client had declared were not used to infer the others.

**Fix.** Every parameter is bound as a cast to its one type, text included. Parse analyses every statement, and reports the errors. The first use decides the type, in PostgreSQL's order of analysis: `WITH`, `FROM`, the columns, `WHERE` and so on.

**Options.** To refuse all uses that disagree is shorter, but refuses ordinary queries such as the first one above. To number every use apart needs only one plan, but then a column no longer equals its key in `GROUP BY`. So one use is marked at a time, and only when uses disagree.

**Test.** `sql::postgres::protocol::a_parameter_has_postgresqls_type_in_every_statement` compares rows and types with PostgreSQL's, with and without a cursor.

**Cost.** A Parse makes one logical plan, which it used to skip if all types were declared. A Describe no longer makes one. Each parameter whose uses disagree takes two more.
