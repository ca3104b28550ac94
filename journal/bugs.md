# Bugs found by faults

One line each: what went wrong, what found it, and the test that keeps it away.

| what went wrong | found by | test |
| --- | --- | --- |
| A follower never caught up. Raft believed a late refusal and went back before what the follower had since acknowledged; the answers said nothing new, so the leader sent the same entries for ever. | the simulator: progress, in 2 of about 2,000 seeds, with delayed frames and small appends | `replica`: `late_refusals_do_not_send_the_leader_back_for_ever` |
| A request for a name that arrived after its directory was purged began a count of visits that nothing removed. Counts now begin anew each minute. | the simulator: leaks | `kernel`: `a_late_request_leaves_no_count_behind` |
