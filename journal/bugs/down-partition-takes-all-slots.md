# Commits for a partition that is down took every slot

**How it showed.** `down-partition-takes-all-slots`: one task in twenty wrote into a directory on a partition that was down. Under half of the job ended, and no task of a later job.

**Cause.** A parked commit kept its slots for as long as it waited.

**Fix.** A commit that has waited two seconds, or a fifth of one while a stream is stalled, is [stuck](../../crates/os/scheduler/src/attempts/stuck.rs). It gives up its slots and keeps its lease. A job with 4,096 stuck commits on a partition starts nothing more there, so that it cannot fill the memory that other jobs need.

**Test.** `outages::stuck_commits_give_up_their_slots_and_still_take_effect_once` and `outages::a_job_with_very_many_stuck_commits_leaves_the_slots_to_others`.

**Cost.** Each tick reads the partition's leases. `leases.slots` is 0 for a stuck commit. Leases and parts have a new field in format 8.
