# Tasks that race to replace one file take turns

**Problem.** Validation is optimistic, so of the tasks that read and replace one file, one wins and all the others run again at once. One task of 572 needed 103 attempts, and nothing bounded that.

**Options.** Only the last was built, so the choice rests on reasoning.

1. *Back off at random.* It wastes fewer attempts, and bounds none.
2. *Keep a lock request on the name while the task runs.* Readers and clients would wait for as long as a task runs, which may be hours.
3. *A queue of the losers, which only holds back starts.* Newcomers could still beat the first in the queue for ever.
4. *That queue, and a guard.* When the task whose turn it is loses too, all partitions are told, and until the queue is empty a task that has read the file may change it only in a turn. Chosen.

A task needs two attempts, or three if it is beaten in its turn. The simulator allows four, for a newcomer that commits while the guard is on its way.

**Measured**, one run each on `tablestack up`, with 572 tasks of up to 10 ms: the most attempts of one task fell from 403 to 3, and all attempts from 82,123 to 1,143.

**Only a task that would have changed the file queues.** Otherwise one new reference file would make ten thousand readers run one after another. So a slow reader can still be starved by writers, and so can
any task by clients or by tasks that replace the file without reading it.

**The price.** A turn passes in two hops, and the queue waits [for 5 s](bugs/turns-wait-for-a-down-partition.md) if the partition of its first task is down. Turns are advice, so after an unsafe recovery they are simply forgotten.
