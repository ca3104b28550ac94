# A query across a dead link used up its nine tries

**How it showed.** Seed 36223 of the long trials: "no answer across a dead link". With `faults --only cut-partly,wrong-clock --seed 36223 --trials 5 --trial-faults 24`, 14 of 388 queries failed,
mostly after 2.5 s, with "a client saved there without hearing partition 0".

**Cause.** A query that meets a new [unsure save](snapshot-of-two-programs-out-of-order.md) has that partition hold such saves back for a second, and begins again. Across a dead link a try took 0.3 s.
With unsure saves on six partitions, the holds began at different tries and took turns to run out, so each try met a new save somewhere.

**Fix.** Before it begins again, a query renews the holds of all partitions that have cost its process a snapshot in the last 5 s, all at once. The rule by which a snapshot is accepted is unchanged.

**Test.** `a_query_that_begins_again_renews_the_holds_on_other_partitions_unsure_saves` in the cluster tests' `sql/order.rs`. With this fix, none of 384 queries in those five trials failed in that way. Six still [ran out of time](dead-link-delays-every-dial.md).

**Cost.** While queries keep beginning again, a client that is cut off from partition 0 can wait about 6 s for a save, and not one, or longer if several SQL processes take turns.
If such a partition goes down, a query that begins again in the next 5 s waits half a second more each time, also if it does not read there.
