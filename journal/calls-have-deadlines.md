# A call has a deadline

**Problem.** A command that had given up could take effect later, and undo what its user had done since. Two scripts showed that for [`fs put`](bugs/timed-out-put-replaces-a-newer-file.md) and [`fs rm`](bugs/timed-out-rm-deletes-a-newer-file.md).
The same held for [a send](bugs/unanswered-send-arrives-late.md), and for any call that lay in the socket of a paused store.

| option | verdict |
| --- | --- |
| Refuse a parked call if its name has changed since | A deleted name leaves no time, so a late `put` would undo an `rm`. It covers only files |
| Have every client add `FileOp::Before`, as the mount does | It needs no format, but covers only files, and each caller must remember it |
| A mailbox refuses a send that is older than its latest | It would cover killed senders too. But a slow sender would starve behind quick ones |
| A deadline of a few seconds, which a waiting caller renews | It would shorten a killed command's window. But an overloaded cluster would refuse and repeat every call, and a parked upload cannot be linked again |
| **The call's id says how long its caller waits** | Chosen. One check beside the dedup table's covers every procedure, and a parked call is checked again when it resumes |

The lifetime is 24 bits of the id's random number, in tenths of a second, so no frame or row has changed. That leaves 104 random bits, or 56 in an unsure save's id, beside the time in microseconds.
Partitions heed it from format 15. The refusal is `Expired`, which the driver already answered by making the call anew while it had time.

- A slow link that keeps moving extends a caller's timeout. Its call then expires on the way, so the next gets twice the time that this one took, and the caller waits that out before it gives up.
- A light call that resumes after 10 s is refused whatever its lifetime. That bounds a killed `fs rm --timeout 3600`, and costs a live caller one round trip.

**What it rests on.** The cluster's clock must advance about as fast as the caller's. It follows a majority of the stores' wall clocks, through outages too. A call expires early enough for [a braked clock](bugs/late-put-after-a-clock-step.md), and for [a read to show its outcome](bugs/look-misses-a-given-up-change.md).

**What is left.** A caller that is killed has not waited out its deadline, so its call can still take effect until then.

**Cost.** A parked change used to have up to twice the timeout, and now has it once. An upload that is refused at its deadline must be written again. None of this was timed: it adds one comparison to a call.
