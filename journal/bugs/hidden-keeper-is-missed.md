# A mount missed a keeper that `/proc` hides

**Found by** a model that ran the cluster tests at a load of about 300. `a_mount_finds_a_keeper_that_proc_hides` failed once, and then passed 60 times.

**How it showed.** Under `hidepid`, a task killed its mount while it had a file open, and was done all the same. So the mount had not told its keeper of that file.

**Likely cause.** The mount looks for such a keeper in `/proc/PID/net/unix`, which Linux writes a page at a time. A script showed that this list skips a socket while others come and go: 56 times in 883,000. That this happened in the failed run is inferred.

**Fix.** Only three misses in a row mean that there is no keeper.

**Test.** `a_socket_is_found_though_a_listing_skips_it`.

**Cost.** Under `hidepid`, a writer that is no task costs three listings for one.
