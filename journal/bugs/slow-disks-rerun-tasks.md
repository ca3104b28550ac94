# While every disk is very slow, a leader's death reruns programs

**Still open**, as the known issue `slow-disks-rerun-tasks`.

**How it showed.** In [a trial](../checks.md#reruns-on-slow-disks), and then in its script, where each sync of every store takes a second.

**Cause.** A worker ends its programs 4.7 s after it sent the last renewal that was answered. That one took a sync or two itself. Then come, one after another, the candidate's ballot, the other's vote, and the new leader's first entries,
each of which may have to wait for a sync that is under way. The partition counts no ticks meanwhile, so the leases are still live, but the worker cannot tell this from being cut off.

In one run of the script, counted from the leader's death:

| | |
| --- | --- |
| -2.0 s | the worker sends the last renewal that is answered |
| 2.7 s | it ends its program |
| 3.0 s | a new leader is elected |
| about 5.4 s | that leader has committed its first entries |

So the lease would have to last 7.4 s or more, and the slowest reassignment would then take 10.4 s.

**What was tried.** Elections wait longer for a slow disk, so that they take one term. [Late renewals count](late-renewals-thrown-away.md). The other ways were weighed, and not built:

| way | why not |
| --- | --- |
| A longer lease | A dead worker's tasks must run elsewhere within 10 s. The slowest have taken 7.7 s, which leaves room for about two slow syncs more, and so only moves the limit |
| Freezing the programs, as [other tasks are held](../holding-tasks.md) | A frozen program keeps its locks and half-written files. If its worker is in fact cut off, the next attempt would begin beside it |
| Renewing by a read | It needs no sync, but it needs a leader, and most of the time goes by without one |
| Renewing on the word of a majority that its logs have no later tick | This might do. But a replica outside that majority can have later ticks, and win the election. So it needs a new promise in the protocol of elections, and a flaw there would let two attempts run at once |
| Asking for votes while the candidate's own ballot is being saved | It saves one sync, of the three that are too many |

Three more were worked out on paper later, in search of one rule for stores that are away or slow. None was built.

| way | why not |
| --- | --- |
| A majority says how many ticks its logs have, and the worker adds what a leader may have in flight | That is ten entries, a pause of 12 ticks and an interregnum of 12. With the 20 to 30 ticks since the last answered renewal, nothing of the lease is left |
| After an outage every lease lasts some seconds more, and a majority tells the worker that there is one | The worker must hear of it within 1.7 s, so an ordinary failover would nearly count. The extension must cover 4 s. A dead worker's tasks would then wait over 10 s, and repeated elections could prolong that |
| A worker whose round trips are slow asks for a longer lease | It needs about 9.4 s here, and the expiry's own commit takes up to 2 s more. That breaks the 10 s even when no leader dies |
