# A task that was timed by a wrong clock had wrong times

**How it showed.** A worker's monotonic clock ran at three quarters of the right speed. Its task slept for 2,000 ms, and by `started_at` and `ended_at` ran for 1,505.
In the simulator, work that was timed by a clock that was [a day ahead](task-ends-a-day-after-its-result.md) could seem to overlap its slot's next task.

**Cause.** A worker took the shorter of two lengths, by its own clock and by the cluster's, so that a leap of the cluster's would not lengthen the work. And when its clock was set back, the reports that it had made kept their times.

**A wrong guess.** We first held that the true times cannot be known, since a partition hears the same of a task that waited as of one that ran by a slow clock. But the worker knows: each frame from a store tells it the time.

**Fix.** Two rules, both in the worker.

- Work is timed by the cluster's clock. The worker's own counts only if the cluster's has gone over twice as far, which is a leap.
- A report whose work lies in the future is placed anew, by how long ago the work was done. That also happens to an exchange that is on its way, when its refusal sets the clock back.

**Test.** `clocks::a_worker_whose_clock_runs_slow_times_its_tasks_by_the_clusters`. The second rule has unit tests in the driver's `calls.rs` and the worker's `piece.rs`, and has not been provoked on a real cluster.

**Cost.** 32 bytes for each report in a worker's memory. A time is still off by what the worker's clock has drifted since it last heard a store, which it does twice a second.
A clock that is set back by less than a task has run takes that much off the task.

## The second rule moved a right start

Seed 393 of the simulator, one of 420, failed `verify` with `Overfull`. Only the recorded times overlapped: the simulator watches the real starts and stops, and found the slot shared by nobody. That build did not vacate slots yet.

A task began at 20.949 s, as the last one in its slot ended, and was cut off for 12 s. The stores were braking their clock, so the worker's ran 0.9 s ahead, and was set back.
The whole span was then placed anew by the worker's own clock, which moved the start to 19.441 s.

Now a start that is not in the future stays, and only the end is placed anew. It moves only as far as the task's `sleep_ms` demands. The test is `piece::tests::long_work_keeps_its_start_if_the_clusters_clock_has_fallen_behind`.

Times could still overlap if a clock is set back between a task's end and its report, by more than the task has run beyond its `sleep_ms`. The cluster's clock then has no room for the work, and only holding the report back would make some.

## Waiting in place of guessing

A worker's monotonic clock was made to leap by 2 s. A task that had to sleep for 1,500 ms was then recorded with 899 ms, and `verify` failed. Holding back only that report would not do, since the slot's next task begins by the clock that was set back.

So work now has a *steady* time, which stands still where the clock is set back. An exchange is stamped with it, and a leader takes no call before its stamp. The report thus waits, and nothing is placed anew.
Renewals keep the clock that was set back, so the lease does not wait. The test is `clocks::tasks_do_not_overlap_when_their_workers_clock_has_to_be_set_back`.

**Cost.** The worker's reports wait for as long as it was ahead. A program that runs meanwhile is recorded as shorter by up to that much, and the task under which the clock leapt as longer.

**What is left.** Nobody can wait for a lead of a day, so one of over 10 s is given up, and its work is placed anew as above. That takes a leap of the stores' clocks, or a worker's clock that gains 10 s while no store answers it and its lease lasts.
