# A binary cursor gave garbage

**How it showed.** `binary-cursor-gives-garbage.py`: a size of 10,000,000 read as 3544385890265608240.

**Cause.** A cursor's rows were always text, whatever its `FETCH` had been bound with.

**Fix.** A row is [encoded as it is sent](../../crates/db/sql/src/wire/portals.rs), in the formats of that `FETCH`.

**Test.** `sql::clients::psycopg_passes_parameters_keeps_a_snapshot_and_cancels` changes the format between two fetches.
It also shows that a `numeric` parameter keeps its digits, and that `date_part($1, …)` sends the type that it was described with.

**Cost.** None.
