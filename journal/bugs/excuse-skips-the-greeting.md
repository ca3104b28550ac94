# Two restarted stores could skip the greeting in the middle of an excuse

**How it showed.** By reading [the excuses](one-store-missing.md), and then in a story.

**Cause.** Replicas that recover on the word of other recovering replicas first [listen for a newer map](../retired-stores.md). With C excused, the word of B was enough, since no later configuration could settle without B.
That is false at the first step of an excuse: the next configuration may take it back, and settle on A and C. Copies of those two from that moment would have served with a B that had been cut off since, even after they had been replaced.

**Fix.** A voter counts as absent for this only from the second step on.

**Test.** `two_that_restart_listen_for_a_newer_map_if_one_is_a_step_from_counting_again` in `crates/testing/replication`.

**Cost.** A restart at that moment takes 0.4 s longer.
