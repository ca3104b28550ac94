# One dead link between two stores failed most queries

**How it showed.** 4 of 6 queries failed with "it has no leader", which was false. `status` named no link. It had no script.

**Cause.** The store that ran a query had to reach each leader directly.

**Fix.** A query goes by way of a third store, and `status` names the link.

**Test.** [`every_store_answers_queries_across_a_dead_link_and_status_names_the_link()`](../../crates/cli/tests/cluster/sql/order.rs).

**Cost.** Such a query first waits for the direct way to fail.
