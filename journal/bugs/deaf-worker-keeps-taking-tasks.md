# A worker that hears nothing keeps taking tasks, and holds each for up to a minute

**Found by** a model, in [a sick night](../runs/last-bad-and-sick-nights.md) on a thousand nodes.

**How it showed.** One machine's port dropped large packets. Its worker took a new name 19 times in 100 s, and lost 519 tasks, after keeping each for up to 56 s. The night of 90 s ended 41% late.

**Cause.** Its small calls arrived, and each renewed its leases. Their answers stood behind a large frame of assignments, which never came. So every 4.7 s it took the partition for silent, found a refuge, and was given more tasks there.
Each session that it had left went on asking, through its hold and its last words. On a new connection it learned of the assignments that it lacked and asked for them, which jammed that connection too.
Where the answers do pass, [the session is fenced after 20 s](worker-keeps-leases-that-it-never-hears-of.md), and then asked in the same way for another 25 s.

**Fix.** It is in the worker alone, and nothing that is stored or sent has a new form.

- A session that is fenced, or whose free slots have gone to a refuge, asks for no assignments. It returns those leases by their ids, which costs their tasks no attempt.
  One whose slots have gone is fenced if an exchange of its stays unanswered for 20 s. Without that, two sessions on machines renewed 115 leases for good, behind reports that never got through.
- If two refuges in a row fall silent within 10 s, the sessions that the worker has left stop asking as soon as they have no task, so their leases expire.
- The worker then rests as a slow machine does, for 15 s that double, and begins again with one slot. It also rests after a session has been fenced for its assignments.

**Tests.** `a_worker_that_hears_nothing_of_its_tasks_leaves_them_to_others` in `crates/testing/sim/src/stories/sickness.rs`. The simulator's links can now jam a connection behind a dropped frame. Its job of 20 s took 50.5 s with 16 reruns, and takes 28.4 s with none.
There the answers pass, so it does not reach the second rule. That has `a_worker_stops_asking_and_rests_only_once_two_refuges_in_a_row_have_failed_at_once` in `crates/worker/src/ledger/tests.rs`, beside `a_session_that_has_lost_its_slots_returns_the_leases_that_it_never_heard_of` and `a_session_whose_returns_do_not_get_through_is_fenced_though_its_renewals_are_answered`.

On machines, [a night with ten such ports](../runs/last-bad-and-sick-nights.md#the-sick-night) had not ended after 289 s, and now ends after 133.6 s, which is still 44% late. Only the simulator's test has run without the fix.

**A wrong guess.** We first wrote only the second rule, from the night's logs. The simulator's job took as long with it as without.

**Costs and limits.** If two refuges of a sound worker fail so soon, it rests, and results that it could not deliver are made again. A worker whose answers pass still keeps its tasks for 20 s, once after each rest.
A session that has never lost its slots is renewed for as long as its exchange is stuck. The worker cannot tell that from a partition that holds the exchange back, so we set no limit there.
