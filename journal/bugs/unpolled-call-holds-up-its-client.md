# `run` hung for good, with a healthy cluster

**How it showed.** Once in [the check](../checks.md), after a store had been added and leaders had moved: `tablestack run` left 118 of 1,000 tasks unsubmitted for 170 s, with no error. A second `run` resumed the job and ended at once.
Eight `job wait`s all hung, also at `d7f50b2`, when a silent store was added to their access file and the stores were restarted in turn. With the fix none did.

**Cause.** While `Jobs::wait` reads a job's progress, it does not poll its waiting read. If that held, or stood in line for, the lock
under which a client consults its list of stores, every call that needed a new connection waited behind it, with no timeout. Three more locks of the driver were the same trap.

**Fix.** The work under each of the four is a task of its own (`Driver::apart`), so it goes on whether its caller is polled or not.

**Test.** `a_call_that_its_caller_leaves_unpolled_holds_up_no_other`. Without the fix, all four are stuck.

**Cost.** A task is spawned for each save, and for each new connection.
