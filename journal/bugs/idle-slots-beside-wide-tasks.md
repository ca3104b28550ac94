# Slots idle beside a backlog of wide tasks

**Open.** An independent check found this, and it has no fix or script yet. It costs time only.

Two workers have 8 slots each. One job has 200 tasks of 5 slots and 3 s, which leave 3 slots idle on each worker. A second job has 60 tasks of one slot and 0.1 s, which would need a second of those idle slots.
After 7 s only 7 to 11 of them were done, whether the first job's priority was 0 or 50. Before [the gaps were filled](../wide-tasks.md), 0 to 4 were.

The cause has not been traced. With fewer workers than partitions, most of the short tasks wait on a partition that has no worker.
