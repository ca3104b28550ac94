# A busy partition is checkpointed every 20 s, so that a start is short

**Problem.** After five power cuts in a row, calls waited ever longer: 5.1, 7.0, 6.8, 11.9 and 14.9 s at `f0ab28f`. The trial was repeated on one busy
machine: four stores on three cores each, 12,000 tasks a second, and `kill -9` of all four every 20 s. It had two causes.

- *Nothing had been checkpointed.* At that pace a partition takes over 100 s to log 128 MB, it is never quiet, and the timer of 300 s began anew at each
  start. So every start ran the whole night so far, on all three replicas, at about 13 µs a task on each. A replica stands only when it has run its log.
- *Leaders sent followers what they had.* A leader takes a follower's applied index as an acknowledgement, to learn that a checkpoint has been installed.
  A follower that is still running its log says far less than it holds. The leader went back there, and sent a whole checkpoint if it had dropped those entries.

**Options.** Only the last was built.

1. *Run the log only where the replica is to lead.* That saves two thirds at most, and the log still grows from cut to cut.
2. *A checkpoint after less log.* A full night would take one every two seconds.
3. *A shorter timer.* Each start sets it back, and a partition that only ticks has no use for it.
4. *A checkpoint once the log spans 20 s by its own times, and has 8 MB.* No start sets that back, and a full night logs 128 MB sooner anyway. Chosen (`1f79652`).

And a leader that is still looking for the end of a follower's log now ignores an applied index that would send it back. [The rule for rejoining](rejoining.md) is as it was.

| | processor time of all shards, from each start until all partitions had a leader | until the last had one | checkpoints sent |
| --- | --- | --- | --- |
| before; load about 75 | 18.5, 31.8, 37.7, 18.2 and 21.8 s | 3.5, 7.8, 9.7, 6.2 and 5.7 s | 10 |
| before; load about 165 | 19.8, 13.3, 14.5, 17.1 and 16.0 s | 8.2, 9.5, 8.8, 9.5 and 7.9 s | 16 |
| after; side by side with that | 5.8, 8.4, 8.4, 7.9 and 7.7 s | 3.7, 6.6, 6.9, 5.2 and 4.3 s | 0 |

All three nights were verified. The first row falls after the third cut, when checkpoints had at last been taken; in the second they were taken after the first.
On separate machines the waits were then [5.3 to 6.0 s](runs/separate-machines.md#power-cuts).
What remains is to read the log's files through, and to run up to 25 s of it. A full night still leaves up to 128 MB a partition.

**The price.** The log behind a checkpoint is kept for 30 s for a replica that is down. So at a moderate load a store that is away for a minute is now sent
checkpoints, as it always was at a full one, where the log might have done. Bulk partitions, whose checkpoints are huge and whose logs are quick to run, go on as before.
