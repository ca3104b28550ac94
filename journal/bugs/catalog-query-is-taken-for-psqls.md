# A user's query on the catalog was taken for psql's

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** A search of `pg_class` for a missing table gave 168 rows, if `FROM` began a line.

**Cause.** psql's queries were known by their first table, and their other conditions were dropped.

**Fix.** A query is rewritten only if its first items and every line from `FROM` on are psql's. Trying the query as written first was rejected: one with a misspelt column would still have lost its conditions. Only psql 15 was run; a release that adds a line gets an error for `\d`.

**Test.** `sql::catalogs::a_query_that_is_laid_out_like_psqls_keeps_its_conditions`.
