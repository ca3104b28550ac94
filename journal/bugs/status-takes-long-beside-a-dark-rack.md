# Status takes long beside a dark rack

**Found by** a model that tested `e2210dd9`.

**How it showed.** A rack of 40 holders loses power, and `status` is run within 7 s. With `--timeout 5` and 1,200 holders it answers after 48 to 51 s. Without the flag it took 34 s at 800, and 42 s at 2,000. If the machines refuse connections, it takes 0.5 s. 4 of 4.

**Cause,** as read at that commit. `crates/cli/src/survey/roll_call.rs:38`: `buffered` keeps the order, so each dark holder stalls its window of 64 for 3 s. Use `buffer_unordered`.

**Fix.** Answers are taken as they come, from 256 holders at a time. Beside a dark rack, `status --timeout 5` took 4.5 s.

**Test.** `silent_holders_among_many_are_waited_for_side_by_side`.
