# A wide function starved behind later ones

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** On a worker with 4 interpreters and 64 slots, a function of 4 slots had not begun after 45 s, while later narrow ones overtook it.

**Cause.** That of [the wide program](wide-program-starves-for-its-turn.md).

**Fix.** The first wide task in a process's queue for turns stays, unless a more urgent task waits there. The queue says which it is, since several workers' ledgers share it.

**Test.** `programs::turns::a_wide_program_keeps_its_place_for_a_turn`, which fails with the binary from before the fix. `the_first_wide_task_stays_unless_a_more_urgent_one_waits` tests the queue.

**Cost.** That task may wait for a long program while another worker is idle.
