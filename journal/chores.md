# Deleted rows are freed a little in each entry

**Problem.** While 4M files were deleted, the tasks of a light job beside them waited for up to 2.3 s. There were two causes.

- The steps that free rows were ordinary messages of a partition to itself, so a task's own mail and news queued behind them.
- Each entry did 32,000 rows of those steps, on all three replicas, and eight partitions shared a thread.

**Options.** Only the last was built.

1. *So many rows at each tick.* All partitions tick at once, so the allowance would have to be divided by their number. One large directory on one partition would then take minutes.
2. *The leaders of a thread take turns to log a call for chores.* That bounds the delay best, but needs a new call, and state in the replica thread.
3. *A table of chores, of which every entry does 512 rows after its other work.* Chosen. An idle partition logs one such entry after another, and a busy one adds no entry.

Under load a partition logs about 80 entries a second, which would free fewer files than a night makes. So an entry also does four rows of chores for each name that it has made.

**Measured** with `bench/background files --rows 4000000 --replica-threads 2`: release builds side by side, on tmpfs, one run, at a load of about 50 on 32 cores.

| | the deletion took | the light job's delay meanwhile: p99 | longest | longest without a deletion |
| --- | --- | --- | --- | --- |
| before | 2.5 s | 2,226 ms | 2,316 ms | 38 ms |
| after | 10.9 s | 35 ms | 62 ms | 31 ms |

Removing a job of 4M tasks was measured at a load of over 130. The longest delay fell from 3,725 ms to 300, where the same runs had 427 and 117 without a removal. So the bound of 100 ms is not shown for jobs.

**The price** is that memory and disk come back four times as slowly. Slow syncs slow that further, since an idle partition does one stint for each commit.

**What remains.** A commit of a million files is [still one piece](large-transactions.md). In `bench/background commit` it held other tasks up for 356 ms in one run.
In another, at a load of 70, it held them up for 5 s and caused 18 elections. Both runs were of `977bb65`.
