# Waiting gpu job stops its team

**Found by** a model that tested `e2210dd9`.

**How it showed.** A team with `--slots 32` has a job that waits for a GPU which no worker has. Its next job, 8 s of work on an idle cluster, has not ended after 80 s. It "waits for its team's ceiling" while the team holds 0 slots. The journal's "one turn in each round" is 15 turns of 16. No fault. 3 of 3.

**Cause,** as read at that commit. `crates/os/scheduler/src/dispatch/sharing.rs:25-29` reports tasks that fit no worker as demand, so each of their partitions gets the whole ceiling for 3 s. Leave them out, or take back an allowance that is not used.

**Fix.** Tasks that may fit no worker ask for one task's slots, and rest if they leave those unused: [Ceilings that follow use](../ceilings-follow-use.md). The job of 8 s took 11.9 s, on a debug build at a load of 160.

**Test.** The scenarios `ceilings::tasks_that_fit_no_worker_leave_the_ceiling_to_the_teams_others` and `such_tasks_start_beside_the_teams_backlog_once_a_worker_fits_them`.
