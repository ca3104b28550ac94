# Hung scratch keeps its tasks for ever

**Found by** a model that tested `e2210dd9`.

**How it showed.** One scratch disk hangs. Its worker takes a task for each slot, renews the leases, and never starts them. The job never ends, though its tasks have `timeout_s` 2 and retries. The worker stays `active`, `status` exits with 0, and the runbook's drain does not help. 3 of 3, watched for 65 s. The same happens if the disk hangs under running programs.

**Cause,** as read at that commit. `sandbox/src/pool.rs:236` waits without limit for a new keeper's folder. After a time limit, `dismiss` at `:429` waits without limit for a process that cannot die. Time both, and report `Blame::Worker`.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/gray/hung-scratch-keeps-its-tasks-for-ever.py) shows it.
