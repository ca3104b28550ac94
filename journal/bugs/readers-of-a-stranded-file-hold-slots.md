# Readers of a file whose only good copy was on a dead store stopped their job

**How it showed.** A file was damaged on two stores, and the third was killed. One task in twenty read it, on four slots. The job stopped at 76 of 400 tasks, though 380 read nothing.
After 50 s, readers in their fourth attempt had all the slots. Three other jobs of 50 empty tasks then took 12, 1 and 15 s.

**Cause.** The dead store [may have the bytes](lost-input-reruns-without-end.md), so a reader waits for 15 s, and is given back. It [waited aside](inputs-on-a-down-partition-take-all-slots.md) only until the partition confirmed a probe, and this one is up.
So the reader was at the head of its queue again at once.

**Fix.** The worker says if a store answered that it is mending the bytes, so a worker whose own links are bad holds up nobody. The task then [rests](../../crates/os/scheduler/src/attempts/probes.rs), and so does every task of its partition that reads all the files which it read from there.
After 15 s, 30 s and then every minute, one of them is let out, each in its turn. If that one ends, or is not given back within 30 s, all go on. The 380 tasks are now done after 17 s.
A rest for each task alone would not have done: twenty readers' first attempts take four slots for 75 s, and enough of them would come back faster than they leave.

**Test.** `lost_bytes::readers_of_a_file_that_only_a_dead_store_has_leave_the_slots_to_the_rest_of_their_job`, and the kernel's three `outages::readers_of_a_stranded_file_*`.

**Cost.** Format 10, for a table and a field of an outcome. When the store is back or removed, the readers go on up to 90 s later. So they do when the file is replaced, though that took [another fix](replaced-input-waits-behind-a-stranded-one.md) where a second file is still stranded.
Meanwhile each work partition that has such readers gives them one task's slots for 15 s in 75.

**Limits.** The worker does not say which input it lacked. So a reader still holds its slots once, for 15 s, unless it reads all the files that an earlier one read from that partition, and always if those before it had mail or were of a growing job. Only 64 such sets of files are kept.
That is the known issue [`first-readers-of-an-outage-hold-slots`](first-readers-of-an-outage-hold-slots.md).
If one of those that rest gets its bytes while others cannot, the others all try again.
