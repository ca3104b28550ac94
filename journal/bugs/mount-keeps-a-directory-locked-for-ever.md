# A busy machine never gave up its lock on a directory

**How it showed.** On starved cores, the script of `a_lock_on_a_directory_holds_across_machines` failed with `ENOLCK` in 7 of 36 runs.

**Cause.** The mount released the cluster's lock when a look into `/proc` found no holder. Linux hands a `flock` to the next waiter with almost no gap, so a machine
with two busy processes kept the lock until both had finished, and the other machine's holder ran into `--timeout`.

**Fix.** A new holder first releases the cluster's lock, if nobody who acted under it is left. The machines then race for it, as they do for a file's lock.

**Test.** `mount::locking::a_directory_is_released_in_the_cluster_between_two_holders_on_one_machine`.

**Cost.** One more round trip for each holder.
