# `query` took a `BEGIN`, and forgot it

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** After `query("begin read only")`, later queries saw new snapshots, and a `CALL` took effect.

**Cause.** Each call has a session of its own.

**Fix.** A call that ends in `BEGIN` or `SET` raises `QueryError`. To keep the session would put all of a client's threads into one transaction.

**Test.** `test_queries.py`: `a_statement_that_the_next_query_would_not_know_of_is_refused`.
