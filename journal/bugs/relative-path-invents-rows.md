# A filter on a relative path made up rows

**How it showed.** `relative-path-invents-rows`: `directory = 'out'` listed the root's files as `out/…`.

**Cause.** The first part of a path was skipped unread, and the user's text became the path.

**Fix.** A path that does not begin with `/` matches nothing. This had been mended already.

**Test.** `sql::postgres::relational::everyday_queries_of_the_views_have_postgresqls_answer` has the queries of the script, on other rows, and demands an answer.

**Cost.** None.
