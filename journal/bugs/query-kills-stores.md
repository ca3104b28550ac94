# One query aborted two stores of three

**How it showed.** The script `query-kills-stores`. `select distinct … limit 9999999999999999`, with the dashboard's password, ended every store that ran a part of it.

**Cause.** A grouping with a limit made room for ten times that limit, inside the store, without asking the pool.

**Fix.** [A store runs only plans whose memory is counted](../sql-memory.md), with limits of at most 10,000.

**Test.** [`no_number_in_a_query_makes_a_store_allocate()`](../../crates/cli/tests/cluster/sql/limits.rs).

**Cost.** Regular expressions and percentiles have left the stores, so such queries send more rows.
