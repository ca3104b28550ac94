# A command that had given up took effect after a step of the clocks

**Found by** a model that recorded a cluster under faults. `e2210dd9` loses the file even without the step.

**How it showed.** The stores' wall clocks were 10 s fast, and were set right. An `fs put` on a stalled link gave up, and its user saved a newer file. The link then delivered the old call, which replaced that file.

**Cause.** The cluster's clock runs an eighth slow after such a step. The caller counted [its call's lifetime](../calls-have-deadlines.md) by its own clock, and the partition by the braked one.

**Fix.** A client keeps the least time that the cluster's clock can show, which is if it has been braked since the client last heard of it. A call expires at the least time for the moment when its caller gives up.
Taking an eighth off the lifetime alone would not do: an idle client's clock has run ahead of the braked one, and dates the call.

**A bug of the fix.** Since calls now expired early, a late expiry was taken for the sign of a slow link. A parked `fs put` then gave up after 43 s, not 30, as a second tester showed. The driver now goes by the link's own progress: `a_parked_call_that_keeps_expiring_gives_up_at_its_timeout`.

With that, a call that crawled for 3 s and was then parked behind a dead partition got a new timeout at each expiry, and never gave up. Once a try has come in time and expired while parked, no link excuses the call: `a_call_that_comes_in_time_and_expires_while_it_is_parked_gets_no_new_timeout`.

And at a round trip of 300 ms, five of thirty sends to a full mailbox were called unavailable, since their last short ids expired on the way. The call now remembers what was full: `a_call_whose_last_ids_expire_on_their_way_still_says_what_was_full`.

**Test.** `a_call_has_expired_when_its_caller_gives_up_though_the_clusters_clock_is_braked`, in `driver`.

**Cost.** A call with a timeout of 30 s expires after 25, and is then made anew for the rest. An upload that is parked for so long is written again. After minutes of idleness a client's first call lasts only 0.1 s, so it may take two tries.
