# A slow machine gives up its work

[The section on false verdicts](#false-verdicts) has since changed who is slow, and where a worker rests.

**Problem.** On 24 machines, one link at 100 Mbit/s of 3,500 made a night take 79 s in place of 29, with 90% done at 28. Such a machine harms in three ways.
Its worker takes a full load, and one output of 300 MB then takes it 30 s. Its holder has a piece of five other machines' stripes, and each of their blocks waits for it. And it has the only whole copies of its own files.

**The roofline.** Without that machine the night takes 24/23 of its time. Any rule must also see the machine be slow once, which costs its first tasks, and its five neighbours, a second or two.

## Who is slow

No machine can tell alone whether its link is slow or all are full. So each worker's process estimates what it can send and receive, and partition 0 takes the medians. A process is under *strain* while most of the holders that it uses keep its blocks waiting for 250 ms.
If that lasts for four rounds of 400 ms, and the *whole machine* has moved under a quarter of the median, it is slow.

- A round without strain only raises an estimate, as in BBR. So an idle machine keeps its old rate, and a lone straggler has something to be compared with.
- The machine's own figure comes from the kernel's counters, since its holder may be what fills the link. The median comes from the workers' own bytes, which are fewer. Both err toward "not slow". All processes on one host are one machine, so a local cluster has no median.
- One late holder is no strain. Otherwise the slow holder's neighbours would be found slow.
- A process calls only when an estimate has changed by half, or under strain. That is at most about one call a second and machine.

**A wrong guess.** At first, strain lowered only the estimate of its own direction. When the simulator cut all links to a tenth, most machines were seen to be sending, the median for receiving stayed high, and two sound machines gave up nine tasks. Strain now lowers both.

## What it gives up

| option | |
| --- | --- |
| a second attempt beside the first | A task would have two leases |
| take less work | It cures neither the first load nor one large output |
| lend no slots, but stay | The balancer counts a session's capacity, so a partition whose only worker is slow would get no other |
| **abandon, and stay nowhere for a while** | chosen |

It abandons the attempts that began within 5 s, and those that have been saving for longer than they worked. That needs no count of the bytes that each has left. A third attempt stays, and so does a task that may run only once.
The worker must come back, since some tasks may fit no other machine. It does so with one slot, after 15 s that double each time.

## Its holder

The verdict goes into the holder's row, and owners treat it as one that the writer shuns. That takes two seconds, and does nothing for a slow disk or a holder without a worker. So readers and writers also judge for themselves: a holder *lags* if most others have been prompt while it keeps a request waiting.
A reader then asks for the other parts. A writer sends the batch elsewhere after 600 ms, if that holder would need over a second more for what it has been sent.
Before, a writer never left a holder whose frames each came within 200 ms, however long its queue. Pieces of 256 KiB do that at 100 Mbit/s, and tasks waited for 10 s.

A holder is named when writers on two machines have each had to leave it twice. At first that had to happen within 10 s. But a writer may not meet the holder again until its volumes are full, and the simulator's holder went unnamed. Writers now remember for 80 s.

## Measured

`bench/wire-bytes --machines 8 --tasks 6000 --seed 11`, on tmpfs and 12 cores of a busy host, in single runs. With eight machines five of the seven others write to the slow holder, so this is harsher than 24.

| | calm | one link at 100 Mbit/s | reruns then |
| --- | --- | --- | --- |
| before | | 17.1 s | 0 |
| the verdict, and readers that pass over | 5.4 and 5.5 s | 11.8 and 12.4 s. The verdict came after 4.5 s, since the stalled writers held the median down | 64 |
| also writers that leave a holder that lags | 6.5 s | 8.6 s. The verdict came after 2.0 s | 64 |

In the last run one writer still waited for 4.3 s. Its backlog had made all its holders take a second, and the slow one had to take four times that. So a writer now asks only whether the others have caught up.
With all links at 400 Mbit/s that build ran no task twice, and sent 1.85 bytes for each against 1.76, in 15.4 s against 16.5. The condition on the length of the holder's queue is meant to win those bytes back. Neither of these two changes was measured by itself.
With both, and with blocks sent in batches, a debug build took 8.8 s against a calm 4.8, and its verdict came after 3.5 s. One writer still stood for 4 s, and the cause was not found. With all links at 400 Mbit/s it ran no task twice, and sent 1.55 bytes for each, against 1.59 without a limit.
Twelve machines that read one file at once were as quick as before.

## False verdicts

The rules above [called sound machines slow](bugs/unequal-machines-are-called-slow.md). They compared a machine's worst moment with the others' old peaks. Now it is the other way round: **its best is compared with what the others do at the same time.**

- **Its best.** Each 1.2 s of strain is a *trial*, and the machine's highest rate is forgotten only after four of them. So a stall of up to 6 s is outweighed by the quick time before it, however long ago that was.
  A machine that has never been quick is judged at its first trial, but only if it moves bytes steadily, as a slow link does and a stall does not.
- **At the same time.** The median is of the rates that were told in the last 0.9 s. So busy machines tell their rates all the time, about 100 a second in all. A suspect remembers the medians of its own strain, since the others may run out of work before its trials are over.
- **Stolen cores.** A span in which the hypervisor withheld a third of the cores is no trial. Some of the twelve machines were starved for over a minute.
- **Holders.** A writer goes by a holder's quickest request, which has met no queue. A lag counts only if that was under a tenth of most others' since the last lag. It takes two lags while the line moves, or four while it stands still.
  That still named the simulator's starved machine, whose five writers share what it can take. So if the holder's machine has a busy worker, that must be one of the two that complain.
- **Rest.** A worker rests [in a session](bugs/resting-worker-holds-up-a-drain.md), and [not again if its tasks came back](bugs/only-suitable-machine-rests-for-ever.md). While it is a suspect, one late holder is a strain. Otherwise a worker with a few small tasks was never judged again, and kept them for 84 s.

| option | |
| --- | --- |
| A wider ratio than 4 | In the 20 s around their verdicts the twelve machines moved a half to a tenth of the median, and a link of 100 Mbit/s moves a fifteenth. Nothing lies safely between |
| Only the stolen time | It explains all twelve, but neither of the testers' finds |
| Six seconds of strain for all | A link that is slow from the start would hold up its first tasks and its neighbours for 4 s more |
| The pace alone for holders | Tried with a quarter and with a tenth. The simulator's machine with a sixth of the speed was named with both |
| Peaks, and only the best | Built first. The testers' finds then showed that old peaks are no witnesses |

## What is left

- The slow link still costs eight machines 2 to 4 s, nearly all at the start, while the writers have yet to leave its holder. No run on separate machines was made for this entry.
- One store's link at 20 Mbit/s cost that night 5 s, which is how long its leaderships took to [leave](slow-stores.md). Nothing here changes that.
- A link that loses 5% of its packets is not slow enough for any of these rules. It cost eight machines about 2 s of 5.5.
- A link that a stranger's traffic fills counts as busy, and not as slow. Half of a cluster cannot be slow.
- A machine that is still slow learns that only from new tasks. A probe with bytes that nobody needs would spare those.
