# Steering a running job

To make room for urgent work, users had to cancel a job, and a cancelled job could not be retried.

## One value on the job and its parts

`Steering` holds the team, its terms, the pause and the priority. Partition 0 sends the whole value to the job's partitions whenever it changes, and before the job's announcement.
A task's row does not grow. A client waits until each partition has the new version, so a pause that has returned is in force everywhere.

## Pausing

A paused part is *blocked*, like one whose mailbox is jammed, so it is not listed in the queues and asks for no worker.

| for the tasks that workers already hold in reserve | why, or why not |
| --- | --- |
| Recall them, as a withdrawal does | We wrote this first. The worker knows only of programs and functions whether they have begun, so it would have stopped running `sim` tasks. A returned task also counts as an attempt |
| **The pause returns only when no reservation is left** | A worker starts or returns each within 400 ms anyway |

A Slurm job is one task of its user's queue, so `scontrol hold` could not pause a job. It sets `held` in the task's history, and the task waits as if it lacked a prerequisite.

## Priority

The priority is part of a ready task's key. Looking it up on the part at each comparison would have changed every use of that key. So the task's own priority is rewritten:
when it is defined or queued, and by a pass of 4,096 rows a step when the steering changes. The original is lost, so raising a team's ceiling does not restore it.

## Retrying a cancelled job

| option | why, or why not |
| --- | --- |
| Treat a cancellation as a pause that also stops the running tasks | The queues of every cancelled job would stay, so its parts could not be folded, and its partitions would never be idle |
| Count each task's finished prerequisites anew at the retry | A task does not know its prerequisites, only their number |
| **A cancelled part goes on counting, and a retry puts its tasks back in line** | It needs one flag and one cursor |

A stopped part used to drop `Satisfied`, `Doomed` and the tickets of temporary outputs. With `may_reopen` it takes note of them, and starts nothing.
The retry waits until the job has settled, so no lease is left. The pass that requeues the tasks blocks the part. Otherwise a task that was parked for its inputs meanwhile would look like a forgotten one, and be queued twice.

Only `StopJob` at format 14 sets the flag. A job that an unsafe recovery or an older release has cancelled has lost messages, and stays cancelled.
A report of an earlier round that says *halted* no longer cancels a running job, since a retry now follows such reports.

The shuffled jobs of the kernel's scenarios, and the simulator with `--steered`, pause, cancel and retry jobs at random, and demand that each task takes effect once.

## Scratch room

`disk_mb` could have been a counted resource with a reserved name. But every worker has a default, so every exchange would have carried and copied a map. It is a field beside memory instead.
Unlike memory, each distinct amount is a queue of its own, as for a resource. A job with thousands of distinct amounts will dispatch slowly; we have not measured that.
