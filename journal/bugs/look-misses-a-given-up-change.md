# A look missed a change whose caller had given up

**Found by** a model that recorded a cluster under faults: 17 looks in three of seven clusters, on disks that were only busy.

**How it showed.** `mail send` exited with 3, and advised a check. The mailbox showed no message, the user sent it again, and it arrived twice.

**Cause.** A call's deadline is checked when it is logged, but its entry may commit much later. A read waited only for what had been committed, which heartbeats confirm without a sync.

**Fix.** A read also waits for every entry that has been in the leader's log for a second, and a call expires a second before its caller gives up.

| option | |
| --- | --- |
| Reads wait for the whole log | Each read on a busy partition would wait for a sync |
| Reads wait for the entries that hold expired calls | A parked call takes effect in a later entry, which does not name it |
| **Reads wait for old entries** | Chosen. It needs no knowledge of calls, and costs nothing while commits take under a second |

**Test.** The story `a_look_after_a_send_has_given_up_on_stalled_disks_is_final`.

**Cost.** While a partition's commits take over a second, its reads wait too. With all disks stalled, `status` takes its whole timeout, and `job list` and peeks fail, where they used to answer at once. A change with a timeout of under 2 s gives up as much as a second late.
