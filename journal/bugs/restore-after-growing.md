# A restore beside a newer store served a mixture

**How it showed.** `restore-after-growing`: a backup was restored after a store had joined that had no copy. Some files read as in the backup, some as later, and the rest timed out. `status` did not say why.

**Cause.** The newer store's logs won for its partitions only, and nothing compared one partition's age with another's.

**Fix.** A sender drops only what its receiver has committed, so a receiver that wants a dropped batch has gone back. Each new leader greets partition 0, and that one's greets all, so idle partitions find out too. A partition that has found out refuses everything, and leaves a gap in its own streams, by which the others learn. `status` exits with 3 and names the stores that joined later. The way out is a whole restore, or `node abandon`. That also covers an old copy that makes up a majority, after which nothing used to skip its numbers. An unsafe recovery excuses the gaps in a stream only until its sender has confirmed that it knows.

**Test.** `restores.rs` among the cluster tests, and `idle_partitions_notice_if_only_some_of_them_are_restored` among the kernel's scenarios.

**Cost.** A batch for each election, and one to every partition for an election of partition 0. A cluster with one partition out of step serves nothing. There are new rows, partition messages and a refusal.

**Open.** A partition serves between its election and the arrival of the greeting, since it may not wait for another.
Worse, the script still shows in some runs with three replicas. By reading, the restored stores commit entries of their own before they hear of the newer store, which then leads partition 0 with a log that contradicts theirs.
That partition never commits, so it greets nobody, the others serve, and `status` only says that replicas are catching up. A follower could notice a leader that contradicts what it has committed, and its store would have to tell all others
without any partition's log. That is not built. The script in `checks/known` shows it.
