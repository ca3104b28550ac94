# Two wrong wall clocks moved the time of a cluster of any size

**Found by** a model that ran nine stores under faults, and had not written the code.

**How it showed.** Two stores of nine ran for 5 s with clocks a year ahead. With all clocks right again, new tasks were dated a year ahead, for good.

**Cause.** The clock moved up to the second highest wall clock. That is a majority only among three stores.
The same rule chose the time to brake to and to date files by. So two clocks that were behind could also have set files' dates back, on a replica thread that heard only those.

**Fix.** The clock moves up to a time that a majority of the stores have reached. It is braked, and dates are set back, only to a time that a majority have not passed. Among three stores both are the old rule.

A replica thread hears only the stores that share its partitions, which can be a minority. So it asks the others, three times a second, for as long as any wall clock that it knows differs from its clock by over 50 ms.
In a cluster with right clocks that is only at the start. The question is the existing `ClockRequest`, so older releases answer it.

| option | why not |
| --- | --- |
| The median of the clocks that a thread happens to hear | Two wrong stores can be the other replicas of its only partition |
| Only partition 0 follows the wall clocks | Every thread must brake, or the one that does not drags the others along. And a restart without partition 0 would lose the outage |
| Always ask everybody | Threads times stores messages, in an idle cluster |
| A majority of all members, dead ones too | A cluster that had outlived half of its stores would lose each outage until they were removed |

**What is left.** If most stores' clocks were once over a day ahead, tasks' times stay in the future, and `status` says so. Files' dates come back.

**Tests.** `clock/tests.rs` in `crates/db/replica`.
