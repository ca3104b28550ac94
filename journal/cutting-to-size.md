# Records, tasks and orders are cut to size

**Problem.** Three things could be larger than a frame of 256 MiB, or than a connection's buffer of 128 MiB. A frame that cannot be sent is tried again for ever.

- *A record.* All of a commit's spawns for one partition were one. With 140,000 children of 4 kB, a record of 287 MB blocked its stream for good, and every job behind it.
- *A task.* A line was one call, one row and one assignment, so lines over 254 MiB were refused. A million ids of 200 bytes in `after` and in `sends` are more than that.
- *A push of orders.* Each of its frames was small, but a wide worker was sent all of them at once. This one was found by reading: on loopback, a push of 147 MB drained fast enough.

**Records.** Of all their kinds, four have no small bound: spawns, a map, a spread directory's hashes, and a growing job's progress.

1. *Cut each kind by its meaning.* A new kind can forget to, and one spawned task may have 64 MiB by itself.
2. *Cut the bytes of a stream anywhere.* Queries read mail and names from parcels in transit, and would have to join them across two partitions' images.
3. *Cut only a record that is over 64 KiB*, into fragments that are records themselves, at the one place where records are encoded. Mail and names are always
   far smaller, so snapshots find them as before. Chosen, and the kernel's invariants now bound every parcel.

Spawns are also cut by their meaning, into shares of 32 KiB. Otherwise the receiver would gather all the fragments, and then make 70,000 tasks in one entry.

**Tasks.** A long line's lists are cut into sections of 256 KiB. Joining them again in the task's row was simpler, but that row is copied after every freeze and
packed into every patch, while a million prerequisites change its counter. So the sections stay in a table, where the kernel walks the reads and from which the worker
fetches the rest. A section travels as a task with the same number, so the submitter's chunks, windows and repeats are as they were.

**Orders.** A push ends after 8 MiB with a gap in its tickets. A worker already asked again for orders that it had missed, so it needed no change.

**Measured** once each, in development builds at a load average of about 50, on three stores and four partitions. The two jobs of a million were verified against their files.

| job | result | peak of a store |
| --- | --- | --- |
| 140,000 children of 4 kB | all done in 19 s | 704 MiB resident afterwards |
| a million entries in each of the six lists, and a million dependants (289 MB) | 112 s | 2.1 GB |
| the same with ids and paths of 200 bytes (2.4 GB) | 222 s | 6.0 GB |

That task ran once in each. But its commit held up the store's thread for so long that leaders changed, and in the larger job two idle workers lost their grants.
A million paths of 4,096 bytes in each list were not tried: by these figures they need far more memory than the machine had.
