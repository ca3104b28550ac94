# After a jump of the clock, a worker seemed to be over its slots

**How it showed.** Seed 8 of the simulator's `--moves`: `verify` found three tasks on two slots, for 287 µs.

**Cause.** A task's start is kept as the time since its lease, and beyond 17 minutes that is rounded down. The cluster's clock had jumped by a day in
between, so the task seemed to start before its slot was free.

**Fix.** What the rounding drops is added to `leased_at`, so the start is exact.

**Test.** `a_start_is_exact_however_long_after_its_lease` in `crates/os/scheduler`, and that seed.

**Cost.** `leased_at` is then late by less than a millisecond, or a second beyond 12 days.
