# A restore beside a newer store served a mixture

**How it showed.** `restore-after-growing`: a backup was restored after a store had joined that had no copy. Some files read as in the backup, some as later, and the rest timed out. `status` did not say why.

**Cause.** The newer store's logs won for its partitions only, and nothing compared one partition's age with another's.

**Fix.** A sender drops only what its receiver has committed, so a receiver that wants a dropped batch has gone back. Each new leader greets partition 0, and that one's greets all, so idle partitions find out too. A partition that has found out refuses everything, and leaves a gap in its own streams, by which the others learn. `status` exits with 3 and names the stores that joined later. The way out is a whole restore, or `node abandon`. That also covers an old copy that makes up a majority, after which nothing used to skip its numbers. An unsafe recovery excuses the gaps in a stream only until its sender has confirmed that it knows.

**Test.** `restores.rs` among the cluster tests, and `idle_partitions_notice_if_only_some_of_them_are_restored` among the kernel's scenarios.

**Cost.** A batch for each election, and one to every partition for an election of partition 0. A cluster with one partition out of step serves nothing. There are new rows, partition messages and a refusal.

**Later.** The script still showed in one run of four, for [another reason](restored-stores-go-on-beside-a-later-one.md).
