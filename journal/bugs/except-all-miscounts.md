# `EXCEPT ALL` miscounted

**How it showed.** `except-all-miscounts`: it gave 0 rows for 12, and `INTERSECT ALL` 24 for 12.

**Cause.** DataFusion makes plain anti- and semi-joins of them.

**Fix.** Both are refused, with advice. This had been mended already, but for the SQLSTATE.

**Test.** `sql::postgres::clauses_that_would_have_another_meaning_are_refused`.

**Cost.** They are not answered.
