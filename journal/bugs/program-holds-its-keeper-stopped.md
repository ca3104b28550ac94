# A program that held its keeper stopped ran beside its next attempt

**How it showed.** `program-holds-its-keeper-stopped`: a program sent its keeper SIGSTOP in a loop, and its worker was paused. It still ran when the task was done elsewhere.

**Cause.** Only the keeper and the worker could end it. The alarms that wake a keeper lose the race against a loop.

**Fix.** A worker that runs programs has one more process, the *warden*. It shares an `epoll` set of the keepers' timers, and kills the tree of a keeper that is stopped or dead when its timer has run out.
It keeps the worker's rights, so under `--run-as` no program can signal it. A program of the worker's own user can still seek it out and stop it too, as it can the worker and any store of that user.
Landlock would forbid that on Linux 6.12 and later, but also every signal to a process that the program did not start.

**Test.** `cli`: `a_tree_that_holds_its_keeper_stopped_ends…`, and `the_tree_of_a_keeper_that_is_killed_ends_though_its_worker_is_paused`.
The test that plays a suspended machine now stops the warden with that machine's other processes.

**Cost.** One process of a keeper's size for each worker's process, from its first program on, and one system call for each program. The warden wakes 20 times a second while some keeper has been idle for over 4.7 s.
