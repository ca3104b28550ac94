# The first readers of an outage hold their slots for 15 s

**Still open**, as the known issue `first-readers-of-an-outage-hold-slots`. No fix has been tried.

**How it showed.** In its script, four tasks on four slots read a file whose bulk partition is down. Another job's empty task takes 15 s, and 1 s in the control.

**Cause.** Readers [wait aside](inputs-on-a-down-partition-take-all-slots.md) only once a worker has said that it gets no bytes, and it says so when its fetch has timed out.
By reading, each task that lacks a message's body or a function's argument takes those 15 s anew, since only files are looked at before a task starts.
So does each reader of [a stranded file](readers-of-a-stranded-file-hold-slots.md) that does not read all the files of an earlier one.

**The fix to try.** Let a fetch for a task that has not begun its work give up after about 5 s, if the map calls the partition's stores silent. The outcome and the waiting aside exist, so that needs no new format.
It must not give tasks back in a mere failover, or on a slow link.
