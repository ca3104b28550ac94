# Readers of a replaced file went on waiting for its old bytes

**How it showed.** The only good copies of two files of one partition were on a dead store, and each had a job of 40 readers. The second file was replaced.
106 s later its readers still waited for `an input`, though a new job that read it was done at once. This came with [a fix](readers-of-a-stranded-file-hold-slots.md).
Likewise, tasks that [waited for a partition that was down](inputs-on-a-down-partition-take-all-slots.md) went on waiting for it after their input had been replaced.

**Cause.** Nobody looked at the inputs of tasks that were kept aside. Those of a stranded file were let out one at a time, by job and number, and each turn in vain took 75 s.

**Fix.** They are [queued again](../../crates/os/scheduler/src/attempts/probes.rs), 256 at a tick, whenever one has tried in vain, or every minute if the partition is down. A task whose input is still out of reach goes aside again without taking a slot.
For tasks with mail and those of a growing job the partition cannot tell that from the files. So a task that is given back keeps a digest of the files that it read there, and starts only if that has changed.

**Test.** The kernel's two `resting_readers::those_of_a_replaced_file_*`. The other tests of that file put such tasks through changes of leader, unsafe recoveries, cancellation and withdrawal,
and `shuffled_jobs::so_does_every_job_whose_tasks_rest_for_their_inputs` mixes them with deaths, races and retries.

**Cost.** Format 11, for a table and two fields. Each task that waits so has its inputs looked up about once a minute, and for that moment waits for slots or names.
If a name is on the partition that is down, it then waits for that name instead, which [can pause its job](foreign-inputs-overrun-memory.md) for three seconds for every 512 such tasks.
