# Hung scratch keeps its tasks for ever

**Found by** a model that tested `e2210dd9`.

**How it showed.** One scratch disk hangs. Its worker takes a task for each slot, renews the leases, and never starts them. The job never ends, though its tasks have `timeout_s` 2 and retries. The worker stays `active`, `status` exits with 0, and the runbook's drain does not help. 3 of 3, watched for 65 s. The same happens if the disk hangs under running programs.

**Cause,** as read at that commit. `sandbox/src/pool.rs:236` waits without limit for a new keeper's folder. After a time limit, `dismiss` at `:429` waits without limit for a process that cannot die. Time both, and report `Blame::Worker`.

**Fix.** While a program or a function lasts, its process tries a small write on the scratch disk every 2 s. If that has not returned after 20 s, the attempts are dropped, and later ones fail with `Blame::Worker`. One rule in `worker/src/checkups.rs` thus bounds every wait, where a limit on each would have had to guess how long a large input or folder may take.

**Test.** `a_worker_whose_attempts_hang_gives_them_up_at_no_cost_and_is_named` in `crates/testing/sim/src/stories/sickness/hung_scratch.rs`.

**Cost.** A disk that stalls for 20 s makes programs run again. The write is not synced, so a device that hangs is noticed only once its file system does.
