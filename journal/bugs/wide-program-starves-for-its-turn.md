# A wide program starved for its turn

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** With `--programs 8`, an urgent program of 8 slots had not run after 100 s, while 90 narrow ones ended.

**Cause.** It was given back after 1.5 s, and the places that it had gathered went to narrow tasks.

**Fix.** The first wide task in a process's queue for turns stays, unless a more urgent task waits there. The queue says which it is, since several workers' ledgers share it.

**Test.** `programs::turns::a_wide_program_keeps_its_place_for_a_turn`, which fails with the binary from before the fix. `the_first_wide_task_stays_unless_a_more_urgent_one_waits` tests the queue.

**Cost.** That task may wait for a long program while another worker is idle.
