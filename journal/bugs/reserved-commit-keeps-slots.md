# A commit that was still reserved kept slots while a partition was down

**How it showed.** In a new test that shuffles jobs, workers and outages, and then on real processes. A worker had 8 slots, the tasks needed 1 to 4, and one in ten wrote to a partition that was down.
In 2 runs of 8 the job stopped for good within seconds, and in the one that tried it, so did a later job. 5 of the slots lay in three sessions that were draining, and a task of 4 had the turn.

**Cause.** A worker starts a reserved task as soon as it has the slots in fact, and lends them to that session later. If it is sent on and the task ends first, it never lends them all.
The slots that the session does have wait for that reservation, until its commit ends. And [only a commit that held slots could be stuck](down-partition-takes-all-slots.md).

**Fix.** A commit that is still reserved can be [stuck](../../crates/os/scheduler/src/attempts/stuck.rs) too. It gives up its reservation, and counts toward its job's 4,096.

**Test.** `kernel`: `outages::a_stuck_commit_of_a_task_that_is_still_reserved_keeps_no_slots_either`. `shuffled_jobs` met it in one seed of 2,400, and has passed 12,000 since. Six more runs on real processes did not stop.

**Cost.** None. It applies from format 9.
