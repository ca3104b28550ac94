# The first rows of a union were refused if only one side could have nulls

**How it showed.** In four of 960 generated queries, once [the optimizer was left out](../sql-optimizer.md). `select 'x', id from tasks union all select error, id from tasks order by 2, 1 limit 9` failed with `22000`, "declared as non-nullable but contains null values".

**Cause.** A union passes on the batches of each side as that has declared them. A sort with a limit builds its answer by the declaration of one of its batches.

**Fix.** Between any two operators, each batch is declared as the plan declares it.

**Test.** Four queries in `relational/everyday.sql`, under "The first rows of a union".

**Cost.** None.
