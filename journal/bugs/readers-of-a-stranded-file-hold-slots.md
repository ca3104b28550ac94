# Readers of a file whose only good copy is on a dead store stop their job

**Still open**, as the known issue `readers-of-a-stranded-file-hold-slots`. No fix has been tried.

**How it showed.** In its script, a file is damaged on two stores, and the third is killed. One task in twenty reads it, on four slots. The job stops at 76 of 400 tasks, though 380 read nothing.
After 50 s, readers in their fourth attempt had all the slots. Three other jobs of 50 empty tasks then took 12, 1 and 15 s.

**Cause.** The dead store [may have the bytes](lost-input-reruns-without-end.md), so a reader waits for 15 s, and is given back. It [waits aside](inputs-on-a-down-partition-take-all-slots.md) only until the partition confirms a probe, and this one is up.
So the reader is at the head of its queue again at once.

**The fix to try.** Let a task that was given back for want of bytes rest, for a time that doubles with each such attempt, while the tasks behind it start.
That changes what a logged procedure does, and so needs a new format.
