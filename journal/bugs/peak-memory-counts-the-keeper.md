# A small program's peak memory was its keeper's

**How it showed.** `attempts` gave `true` and `sleep 1` a peak of 24 MB each.

**Cause.** Until its `exec`, a program has its keeper's memory, and Linux's count of its peak starts from that.

**Fix.** That count is used only if it is above the keeper's own peak. Below that, the keeper's samples give the figure. `sleep 1` now has 0.1 MB, and a `dd` with a buffer of 40 MiB has 44 MB, as before.

**Test.** `programs::resources::a_task_that_passes_its_memory_is_killed_alone_and_may_get_more`.

**Cost.** A small program that ends before its first sample, at 10 ms, has a null peak. A spike that stays below the keeper's size can fall between two samples.
