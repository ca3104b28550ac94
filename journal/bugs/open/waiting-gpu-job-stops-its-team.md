# Waiting gpu job stops its team

**Found by** a model that tested `e2210dd9`.

**How it showed.** A team with `--slots 32` has a job that waits for a GPU which no worker has. Its next job, 8 s of work on an idle cluster, has not ended after 80 s. It "waits for its team's ceiling" while the team holds 0 slots. The journal's "one turn in each round" is 15 turns of 16. No fault. 3 of 3.

**Cause,** as read at that commit. `crates/os/scheduler/src/dispatch/sharing.rs:25-29` reports tasks that fit no worker as demand, so each of their partitions gets the whole ceiling for 3 s. Leave them out, or take back an allowance that is not used.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/teams/waiting-gpu-job-stops-its-team.py) shows it.
