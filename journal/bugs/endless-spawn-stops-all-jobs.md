# Endless spawn stops all jobs

**Found by** a model that tested `e2210dd9`.

**How it showed.** A function spawns without end, on a store with 1.4 GB of disk and the default reserve. Within 15 s no other job runs, and a file of one byte is refused. docs/python.md admits it. 3 of 3.

**Cause,** as read at that commit. `db/store/src/pressure.rs` refuses everybody alike, and nothing bounds one job's waiting tasks. Stop the job that has grown most.

**Not fixed** as far as its script shows. **A fix, not yet tried with the script.** Each entry says how much disk is left. If a task spawns while its job's unfinished tasks take more than that, the job's remaining tasks fail. `a_job_that_spawns_while_its_tasks_take_more_disk_than_is_left_fails` tests the rule, but nothing yet shows that it acts early enough on a small disk. [The script](../../../checks/known/assorted/endless-spawn-stops-all-jobs.py) shows it.
