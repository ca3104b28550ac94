# Followers take the leader's pages, and do not run its calls

> Since then, patches come [every two seconds, and in parts](store-cost.md), and a follower that a patch does not fit [takes the leader's tables](divergence.md).

**Problem.** A task of the night cost 86 to 93 µs of store CPU, against a target of 50. About 60 of those were the kernel,
20 on each of three replicas, and [tuning it](kernel-cost.md) had gone flat. Two of the three runs produce answers that nobody hears.

**Options.**

1. *Every replica runs every entry.* The design until `93971a1`, whose parent is the loser here.
2. *Followers keep only the log and the leader's last checkpoint.* Cheapest, but a failover loads the whole
   partition and runs up to 128 MB of log. By arithmetic that is 2 to 3 s at 10M tasks, and grows with the night. Not built.
3. *The leader logs what each call wrote, instead of the call.* Followers would still make every insertion into cold
   pages, which is where the time goes. Not built.
4. *The leader sends the pages that have changed, once a second.* The log is as before, so durability is too. A follower puts
   the pages in place still packed, and unpacks one only if it must run an entry that touches it. So taking over costs
   a second or two of log and the pages in use, however large the tables are. Chosen.

**Measured.** 2M tasks and 500 workers on 8-core virtual machines that ran everything, one run each:

| | tasks/s | store µs a task |
| --- | --- | --- |
| every replica runs the calls; two machines | 59,474; 58,265 | 93; 89 |
| patches; the same two | 89,824; 66,550 | 55; 78 |

The 78 was that machine's first run, and its host was busy. No pair at full size isolates this change.
A patch has about 480 bytes for each task, and making it takes 6 µs. Followers hold packed pages, so memory fell too.

**What makes it safe.** A page that two images share was not touched between them. So a patch fits any replica whose state lies between
the two, whether it got there by patches or by running entries, and no page needs a name that replicas agree on. A follower
leaps only over entries that are committed and on its own disk. If a patch is late or lost, it runs those entries; if it does not fit, [it has diverged](divergence.md). The
simulator compares every patched replica with its leader, row by row.

**What it needed.**

- Trees had to cut their leaves alike on every replica. They did not: a tree that was loaded from a checkpoint had other bounds between
  its leaves than one that never stopped. Now a leaf is always listed under its first key.
- A freeze copied a pointer for every page, 45,000 of them at the end of a night, and now there would be four such copies a second. Trees got a third level.
- The follower that is to take over is told to run its log before the leader stops taking calls for a handover.

**The price.** Calls that are scattered over a large table dirty a page each, and a patch would then cost more than running them.
The leader gives up a patch at four times the size of its calls, and sends none for four intervals. A quiet partition sends none either.
After a failover the survivors have more to do than before, which was not so when all did everything. And `applied` on a follower
lags by design.

**Wrong guesses.** We had written this option off as needing a replay that grows with the state; keeping the pages packed removes that.
We then expected the allocator to be next, since it led the profile. In the one calm pair of runs `jemalloc` cost 55.3 µs against `mimalloc`'s 54.5, and was dropped: the
time is the cache miss on fresh memory, whoever takes it. Keeping freed memory for some seconds gave 2 to 7% in four pairs of runs.
