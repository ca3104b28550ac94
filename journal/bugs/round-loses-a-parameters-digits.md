# `round` lost the digits of an untyped parameter

**How it showed.** `select round($1, 1)` with `12345678901234567.89` gave `12345678901234600.0`. It was the only wrong answer among 74 new queries that were compared with PostgreSQL 15 through psycopg, with and without a cursor.

**Cause.** We have `round(float8, int)`, which PostgreSQL lacks. PostgreSQL's rules prefer `float8` for an argument without a type, so they chose that overload. A quoted literal had the same fault.

**Fix.** An untyped first argument of `round` with places is `numeric`. The same trial found that JDBC's `setDate` was refused, because it sends a date with an offset and no time. That form is read too.

**Test.** `parameters_client.py` among the cluster tests.
