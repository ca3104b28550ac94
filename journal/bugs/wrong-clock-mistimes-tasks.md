# A task that is timed by a wrong clock has wrong times

**Still open**, as the known issue `wrong-clock-mistimes-tasks`.

**How it showed.** A worker's monotonic clock ran at three quarters of the right speed. Its task slept for 2,000 ms, and by `started_at` and `ended_at` ran for 1,505.
In the simulator and the kernel's scenarios, work that was timed by a clock that was [ahead](task-ends-a-day-after-its-result.md) or [fast](work-outlasts-its-lease.md) can seem to overlap its slot's next task, or to have slept too briefly.
A real worker whose clock ran twice as fast showed no overlap in four runs, since it holds its stamps back to the stores' time.

**Cause.** Only the worker sees a task begin and end, and it has only its own clock to time that with.

**What was tried.** Those two fixes keep the times between `leased_at` and `finished_at`, which the partition records.

**Why it is not mended.** Within those bounds the true times cannot be known. A task that waited and then ran briefly sends the partition the same messages, at the same moments, as one that ran long by a slow clock.
