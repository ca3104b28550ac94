# How the leads about losses and wrong answers ended

Models that read the code listed these as [open leads](open-leads.md). Each has ended as a fix, as a loud error, or as a try that showed nothing.
A lead could also be closed because it lies outside [what the promises assume](../docs/guarantees.md#what-all-promises-assume), because nothing had been confirmed or declared, or because a local disk, a shell or a process pool does the same.

## Stores and clocks

| lead | what might have happened | how it ended |
| --- | --- | --- |
| `old-copy-ends-the-wait` | Most replicas come back empty, and one that starts on an old copy loses the newer writes | Outside the assumptions: most of a partition's disks are empty or old |
| `reset-stores-begin-empty` | First-start images of all stores begin an empty cluster | Outside the assumptions, which name it |
| `log-end-damage-passes-for-torn-tail` | After a crash, damage to a log's last batch passes for a torn write | Outside the assumptions: a loss takes damage to the only replica, or to a majority |
| `clients-outlive-a-folder-restore` | Clients remember a history that a return to copied folders has undone | Outside the assumptions: all disks are old. The runbook stops the clients first |
| `mixed-restore-serves-without-partition-0` | Partitions serve what they have after only some folders went back | Outside the assumptions: an old answer takes a majority of old disks |
| `wrong-row-served-until-audited` | A row that bad memory has changed is served | Outside the assumptions, which name it |
| `repair-misses-format-11-moves` | The repair after an unsafe recovery frees directories that format 11 had moved into each other | Outside the assumptions: the majority is lost, and the recovery must also undo writes from before the upgrade from format 11 |
| `removal-procedure-drops-last-copy` | The procedure beneath `node remove` does not guard a small file's last copy | Outside the assumptions: every replica's copy must be damaged. No command or library calls the procedure without the guard |
| `procedures-depend-on-the-process` | The path cache makes replicas differ | Tried, and it did not happen. `shuffled_copies` runs every entry on a second database that forgets its cache each time, and compares their rows. All 96 seeds agreed. The fuzzer's twins check the same across checkpoints |
| `clock-lead-over-a-day-stays` | Clocks that were once far ahead leave the cluster's times in the future | It took only two stores, which is [fixed](bugs/two-wrong-clocks-move-the-cluster.md). It now takes a majority. The guarantees did not say that times assume a right majority, and now do |
| `task-times-off-after-clock-step` | A worker's clock that is set back shortens a task's recorded length | Tried, and it did not happen. A worker's wall clock was set back by 0.5 s, 1 s and an hour during programs of 2 s, and each was recorded as 2.06 s. A length is a span of the cluster's clock. It is short if a worker had its time from a store that died before telling the others. Adding the difference would make a slot's tasks overlap |
