# Jobs that grow

**Problem.** An executor submits one call at a time and wants each result back, and a task may spawn more in its
commit. A job file fits none of that. It is saved in blocks of at least 256 lines, its one submitter numbers the tasks, its end
is known by their count, and a result is a 32-byte hash. All the choices here rest on reasoning, unless a figure is given.

**Who numbers a task.**

- *A range of numbers for spawned tasks.* Task rows are an array, so a high range costs megabytes of empty page slots.
- *The partition where the parent ran.* Children would never leave it, and nobody could name a task before it is saved.
- *The hash of its id chooses a home, which numbers it.* This was chosen. It costs an index from id to number, in growing jobs only, and gives up
  groups. A repeated id is seen in one place, and is simply the same task.

**A client's tasks take the same road as spawned ones.** A batch goes to one partition, which posts each task to its home. Sending to the homes
directly would save a hop, but a program that died could then leave a task waiting for one that was never saved. With one
call in flight, what is saved is always a prefix.

**Where results go.**

- *A mailbox.* It takes 64 KiB at most, reading it consumes, and nobody would write to it for a task that was skipped or killed its workers.
- *A file for each.* One hot directory, no way to wait for one, and garbage that outlives the job.
- *Beside the task's row, with a list of the tasks in the order that they ended.* This was chosen. A client that follows the job is a position in each partition's list, so
  attaching is reading from 0. A later task fetches a value by id, and removing the job frees it all.

**When it has ended.** The first idea was to add up "spawned" and "ended" over the partitions' reports. That is wrong, because the reports are of different
times: a parent's partition may not yet have told of it or its child, while the child's has told of the child's end, and the sums agree. So each
partition counts what it has posted to each other one and what it has received, and the counts must agree for every receiver, with every
partition idle and closed. This is Mattern's method of vector counters. `crates/os/kernel/tests/stories/growing.rs` delays parcels at random, and fails on its first seed if only the totals are compared.

**What the night pays.** A report has one more empty field, and a commit three more branches. A task's row is as it was. `cargo bench -p tablestack-kernel -- night 500000`
logs 795 bytes a task, against 794 before. On a very busy machine it took 17.8, 16.9 and 15.4 µs a task, against 12.7, 17.6 and 16.7, and 634 to 642 MB, against 616 to 654.
That noise would hide a difference of a tenth.
