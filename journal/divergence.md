# Replicas that differ

## A patch that does not fit

**Problem.** A follower that could not apply a [patch](patches.md) logged that, and ran the entries instead. But it tries a patch only on tables
between the patch's two images, by a log that matches the leader's, and where rows are cut into pages follows from that log alone. So no
delay, loss or crash explains a misfit: the two replicas differ. In a scripted test, a follower that had lost a file went on to lead without it.

**Options**, by reasoning alone.

- *Stop the store.* It comes back with the same checkpoint. And if the leader is the odd one, all followers stop at once.
- *Drop the replica, and start an empty one.* In that same case a majority would throw their logs away.
- *Keep the log, and take the leader's checkpoint.* The leader may be the one that is wrong, but its answers are those that clients have. Chosen.

Meanwhile the follower saves entries and votes, and runs nothing. Its log records that, or a restart would forget it.

**Wrong guess.** We first meant to keep it from standing for election. But it may have the only log that can win, and after a power cut all wait
for the longest. So it may lead, though only to pass its log on and hand over.

**Tried in the simulator**, with a temporary change that declared about one patch in 23 a misfit: over 7,000 times in 650 seeds, of which 150 had moves. No answer
was wrong, but five seeds missed their limits on progress.

- In one, a diverged leader's voters changed. Settling takes an entry, which it never logs, so it could not hand over. It now steps down, and that seed passes.
- In one, the only sound replica had lost its disk. The wait is right, but `status` could not have said why, nor `node abandon` have ended it. Now they do.
- In three, a store was killed just after two followers had diverged, and the partition stalled for 3 to 7 s, until it was back. That is the price of serving nothing.

## The audit

**Problem.** A patch looks only at the keys and sizes of the pages that it keeps, and a quiet partition sends none. A replica with a wrong row went unseen, and could come to lead.

**Options**, by reasoning alone.

- *Compare fingerprints.* One reads every row, and unpacks the pages that followers keep packed.
- *Compare checkpoints.* Replicas take them at different entries, and on purpose at different times.
- *A digest that every write updates.* It costs the night on each row, and misses memory that goes bad afterwards.
- *A sample of 64 KiB a second, which travels with an entry or a patch.* Chosen. It needs no frozen image, no other thread and, while all agree, no message.

A page's digest is of its plain encoding, so a packed page is only decompressed. A pass over 100 MB of encoded rows takes about half an hour (*arithmetic*).

**The leader can be the odd one.** With "the leader's tables count", the audit would have spread one bad row over two sound replicas. So a replica that meets another sample tells all the others
its own, and only one that a majority outvotes gives way.

**Wrong guess.** We first kept only each replica's latest sample. A follower learns of a commit a heartbeat late, so its dissent could find the leader at the next pages, and a wrong leader was never convicted.

**Limits.** A wrong row can be served until the pass reaches it. A leader's wrong row in a page that changes meanwhile reaches all followers by a patch. Of a page of more than 4 MiB only the start is compared.
The simulator fails on any misfit or dispute that ends in a divergence, and so shows that equal logs give equal samples.

## What a majority can get wrong

A majority that goes wrong *in the same way* outvotes the sound replica, whose rows are then lost. That replica logs an error and counts it in `divergences_total`.
