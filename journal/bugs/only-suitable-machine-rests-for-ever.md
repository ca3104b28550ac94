# The only machine that suits a task rests for ever

**Found by** a model that tested the verdicts on slow machines. `e2210dd9` does not have it.

**How it showed.** One machine had the only licence, and a slow link. A job of 35 s had 2 of 12 tasks done after 100 s, since the worker killed its programs and rested for longer each time.

**Cause.** A worker gave its tasks up without knowing whether any other would take them.

**Fix.** It comes back to the partition of a task that it gave up. If it gets such a task again, none would. It then heeds no verdict for five minutes. That needs no list of what makes a machine special.

**Test.** `a_slow_machine_rests_only_once_if_no_other_suits_its_tasks` in `crates/testing/sim/src/stories/sickness.rs`.

**Cost.** Such a machine still loses its young attempts and 15 s, once in five minutes, while others move blocks far more quickly. If all other workers were only busy for the whole rest, a slow machine keeps its work for those five minutes.
