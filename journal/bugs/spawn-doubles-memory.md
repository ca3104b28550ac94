# A child that was slow to start doubled its parent's memory

**How it showed.** A program of 310 MB with a limit of 400 MB was killed "at 616 MB". It had called `posix_spawn` with a named pipe for standard input, whose writer came a second later. A slow file server should do the same.

**Cause.** Until such a child runs its own program it has its parent's address space, and `/proc` shows all of it for both. The watchdog allowed for that only by looking again after 10 ms.

**Fix.** The watchdog leaves out the newest child of each thread whose `wchan` says that it waits in a fork. `kcmp` would say so directly, but needs unsafe code. A kernel that hides `wchan` has only the second look.

It also leaves out a process that has exited during the sample, since the others then count its share of the pages again. With 24 forks that exited 3 ms apart, a program of 314 MB had shown a peak of 373 MB. That race has no test.

**Test.** `programs/resources.rs`: `a_child_that_is_slow_to_start_does_not_double_its_parents_memory`.
