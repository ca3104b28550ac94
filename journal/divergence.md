# A patch that does not fit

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

**Limits.** This is no audit: a patch looks only at the keys and sizes of the pages that it keeps. Comparing fingerprints would see
everything, but reads every row, and unpacks the pages that followers keep packed. The simulator does that, and also fails on any misfit.
