# Tasks that raced for a file waited for a partition that they did not need

**How it showed.** By reading, and then in the kernel's scenarios. With one partition down, the losers of a race waited for `its turn on a file` until it was back, though they and their file were elsewhere.

**Cause.** [A path's queue](../file-turns.md) is on the partition that its hash gives, whichever that is. And a turn passed on only when its task said so, which it could not if its own partition was down, or its commit waited for one that was.
A guard also stayed for as long as its queue was out of reach.

**Fix.** Those who wait probe the partitions that they wait for, once a second. After 5 s of silence, tasks do without the queue and its guard, and a queue passes over the tasks of the silent partition. A commit that has waited as long gives up its turn.

**Test.** The last four in the kernel's `file_turns.rs`, from `racers_do_without_a_queue_whose_partition_is_down` on.

**Cost.** While a queue is out of reach, its racers all run again at once, as before there were turns. One of them wins each time. Format 10, for the probe and the new rules.
