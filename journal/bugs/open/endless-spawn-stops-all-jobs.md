# Endless spawn stops all jobs

**Found by** a model that tested `e2210dd9`.

**How it showed.** A function spawns without end, on a store with 1.4 GB of disk and the default reserve. Within 15 s no other job runs, and a file of one byte is refused. docs/python.md admits it. 3 of 3.

**Cause,** as read at that commit. `db/store/src/pressure.rs` refuses everybody alike, and nothing bounds one job's waiting tasks. Stop the job that has grown most.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/assorted/endless-spawn-stops-all-jobs.py) shows it.
