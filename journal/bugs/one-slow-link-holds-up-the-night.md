# One slow link holds up the night

**Found by** a model that tested `e2210dd9`.

**How it showed.** One of eight machines has a hundredth of the link. A night with its true bytes takes 35 to 60 s instead of 5 to 7 s. Nearly all leases that are left are that machine's, the other seven idle, and `status` exits with 0. 3 of 3.

**Cause,** as read at that commit. `db/driver/src/put.rs:95` and `hedge.rs:202` wait for as long as bytes move, and the scheduler neither repeats a straggler elsewhere nor gives a slow worker less. Run a second attempt once slots idle, or have a worker give tasks back when it is far slower than its peers.

**Fix.** Partition 0 compares the machines' rates. A slow machine abandons its young attempts and rests, its holder gets no new volumes, and `status` names it. Writers give up on a holder that lags behind its peers. [Slow machines](../slow-machines.md) has the design and the figures.

**Test.** `a_slow_machine_is_named_and_costs_a_job_little_and_works_again_once_it_is_well` and `full_links_everywhere_run_no_task_twice_even_if_they_all_fall_to_a_tenth` in `crates/testing/sim/src/stories/sickness.rs`.

**Cost.** A slow link can repeat a program, twice at most.
