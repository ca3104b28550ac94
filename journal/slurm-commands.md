# Slurm's commands: one growing job for each user

**Problem.** Workflow engines drive Slurm, and nobody rewrites a pipeline to try a scheduler. They call `sbatch` for each step, and poll `squeue` or `sacct`.

**What a Slurm job is.** The options were weighed by reading, and only the last was built.

1. *A job for each `sbatch`*, which was the first guess. It has a number for free. But no task can wait for another job, each job is announced to every partition, and an `sbatch` that dies between its three calls leaves a job open.
2. *A daemon that keeps the queue.* It could offer every kind of dependency, but would be state outside the database, with a failover of its own.
3. *A task of the user's growing job.* Chosen. `afterok` is `after`, and a waiting job costs a row.

**Where its record is.** A file or a message for each job would be a second commit, and could outlive its task or be missing. So the record is an argument of the task, which `tasks.command` keeps,
and the script and environment are variables, which queries mask. The exit status rides in the last line of standard error, which the task's `error` quotes.
Listings use SQL, since its snapshot also has the tasks that are on their way to a partition. An engine takes a job that `squeue` omits for dead.

**Numbers** come from a mailbox's state, by compare and swap. A repeated number would pass for a repeated task and never run, so a missing counter is rebuilt from the tasks.

**The price.** A failed task skips its dependants, so there is no `afterany`, `afternotok` or `%` limit on arrays. Those need a task that waits for another's end, whatever its outcome. [The `%` limit has one since](bugs/slurm-array-throttle-ignored.md).
`scancel` has no grace period, since a cancelled task is killed.

**Wrong guesses.**

- `--no-requeue`, which Nextflow always passes, first failed any second attempt. But a worker without a scratch folder used nine attempts of one job and started none. A job then counted as started only if its output file existed, [which was wrong too](bugs/slurm-no-requeue-runs-again.md).
- Nextflow's `-resume` kept 1 step of 8. Its local executor did the same: the test's pipeline named a folder, whose time Nextflow hashes.
- A Snakemake rule's own `retries` left no failed job, apparently because the Snakemake inside the job retries too. The test passes `--retries`.

**Engines.** `scripts/test-slurm-engines` has eight cases: Nextflow 24.10.0 (retry and `-resume`, arrays, Ctrl-C, the death of a worker and a store), Snakemake's plugin 2.8.0 with `sacct` and with `squeue`, Cromwell and Toil.
All pass, on one machine with a local folder. No real Slurm was at hand as a control.

**Times**, in ms, as medians of 100 calls of `sbatch` and 5 of the others. The build was the debug one, the stores kept their data in memory, and the load on 32 cores was about 75.

| | 200 jobs or fewer | 10,200 waiting |
| --- | --- | --- |
| `sbatch --version`, which only starts the binary | 18 | 23 |
| `sbatch --wrap true` | 54 | 45 |
| `squeue` | 253 | 148 |
| `scontrol show job` | 247 | 373 |

In single runs, an array of 20,000 took 1.5 s to submit and 0.7 s to cancel.

**The goal of 30 ms for `sbatch` is not shown.** The release build, with the stores on a busy disk and a load of 80 to 105, had medians of 152 and 44 ms on an almost empty queue, and 49 and 48 ms with 7,128 jobs waiting.
So the length of the queue makes no visible difference. Starting the binary took 12 ms of that, and the rest includes two commits in a row: the counter's and the task's. No quiet machine was at hand.

Half of `sbatch`'s CPU time went into clearing the allocator's huge pages. With `MIMALLOC_ALLOW_THP=0` and 10,000 jobs waiting, a call took 20 ms of CPU time against 72, side by side at a load of 300.
The commands now turn huge pages off as they start. That comes after the first allocations, so it may gain less, and it has not been timed.

**Faults**, in one run of the debug build. Four loops submitted 1,244 jobs while each store in turn was killed and started again. No command failed, each job ran once, and none of 180 calls of `squeue` omitted a job.
The commands are not part of `scripts/faults`.

**Nextflow's rate** is 29 to 34 tasks a second through `sbatch`, against 112 to 135 with its local executor, so 0.25 where 0.6 is wanted. That is for 300 tasks of `echo` on eight quiet cores, in three runs.
It calls `sbatch` for one task at a time, so a call may take about 10 ms. A traced call took 16:

| ms | for | what would cut it |
| --- | --- | --- |
| 6 | loading the binary, most of it 327,000 relocations in the SQL engine's 4 MB of tables | a small binary for these commands, which the kit and the wheel would have to carry |
| 3.3 | three handshakes, and the map | |
| 4.4 | the queue, the counter, two questions for the epoch and two commits, one after another | one call that numbers and saves a job |

The stores also spend 26 to 32 ms on each job, on the same cores. The likely cause is that each has another home, which [asks all others for a worker](quiet-store.md). `BeginJob` could let a queue have one home. None of this is built.
