# One store's wrong clock spoilt times

**How it showed.** `one-wrong-clock-is-for-ever`: a store booted once with its clock a year ahead, and jobs were dated next year for good. That script passed already, since the cluster follows the second highest wall clock. But a machine that was removed and joined again seconded its own old reading, and `now()` was still the clock of the machine that served the query.

**Cause.** Readings of wall clocks were kept for ever, and SQL did not use the cluster's clock.

**Fix.** A reading counts for a second, and not at all from a removed store. `now()` is the cluster's time, by which the rows are dated.

**Test.** `clock/tests.rs` in `crates/db/replica`, and `sql::instants::now_is_the_clusters_time_also_at_a_store_whose_clock_is_wrong`.

**Cost.** A query asks its own store for the time, which is one local round trip.

**Later.** A cluster with one replica of each partition [still believed any store](one-replica-believes-a-wrong-clock.md).
