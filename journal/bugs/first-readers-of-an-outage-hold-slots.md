# The first readers of an outage held their slots for 15 s

**How it showed.** Four tasks on four slots read a file whose bulk partition's store had been killed. Another job's empty task took 15 s, and 1 s in the control.

**Cause.** Readers [wait aside](inputs-on-a-down-partition-take-all-slots.md) only once a worker has said that it gets no bytes, and it said so when its fetch had timed out.
By reading, each task that lacked a message's body or a function's argument took those 15 s anew, since only files are looked at before a task starts.

**Fix.** What a task reads before its work is given up after 1 s, if the partition has no majority without the stores that have *ended*: the map calls them silent, which takes 3 s, and their machines refuse connections.
A store that is left and may have the bytes is waited for as before.

**Test.** The simulator's `the_first_readers_of_a_partition_whose_stores_have_ended…`. `readers_of_a_partition_whose_stores_stall_are_not_run_again` guards the exception.

**Cost.** If most of a partition's stores are killed, and are back after 3 to 15 s, their readers now have a second attempt, though no program or function runs twice for that.

**Open**, as the known issue `first-readers-of-an-outage-hold-slots`, whose script now stops the store. The 15 s remain in these cases:

| case | why |
| --- | --- |
| The machines are dead or cut off, and refuse nothing | That looks like a stall, and one of 10 s must rerun no task. Going by the map alone was tried: the readers were then given back during the stall in the second test |
| A function opens a file while it runs | To give up would throw its work away |
| The file is [stranded](readers-of-a-stranded-file-hold-slots.md), and the reader does not read all the files of an earlier one | The replicas that answer may be about to get the bytes from another store, and a reader that is given back rests for 15 s or more. Nothing was tried |
