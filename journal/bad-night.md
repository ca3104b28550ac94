# The bad night's script, and what its first runs showed

**Problem.** No figure of the bad night had been measured. It must run on one machine while it is developed, and on a thousand nodes in the end.

## The script

[`bench/bad-night`](../bench/README.md#bad-night) plays five scenes, each on a fresh cluster.

| question | choice | instead of |
| --- | --- | --- |
| How are faults done on many machines? | Every machine computes the same plan from the seed, and harms its own nodes by its clock | A controller that sends commands. It would need a channel, which the cut would cut too |
| How is a zone cut off? | Its processes have a group of their own, and the firewall drops that group's packets | A network namespace for each node is too slow for a thousand. With SIGSTOP the kernel still accepts connections |
| Which reruns are of live workers? | Each lost attempt names its worker, and the plan says when that died | Counting `attempts > 1` against the dead workers' slots, which hides a few |
| Which clients are recorded? | Four loops of the command line, with the histories' `Recorder` | The histories' own load, which needs a namespace for each store, mounts and the Python package |

So the record is small, some 500 calls in 40 s, and its checks have not been shown to fail by lies. The digests, and `verify`, cover the night itself. The form for many machines has run once, as six processes on one machine's loopback addresses. Its 20 s ended before the first query of leases was due, which the judge rightly reported. That query now goes first.

**Wrong stalls.** The first runs reported stalls of 2.1 to 5.6 s. The one that we looked into had only 64 tasks of a killed worker, which waited for their leases to end. Such tasks no longer count as a partition's work, and the time until they are given up is checked against its own 10 s.
That first left a rerun task out for its whole life, and held only a worker's first loss to the 10 s. Now a task is work again from the end of its lost attempt, a rerun on a live worker is never excused, and the last loss counts.
With the stricter count, one run of `scripts/check night`'s size on a busy machine stalled for 1.13 s, and gave up the last task after 6.0 s. The 1.1 s below is by the earlier count.
With 15 workers for 18 partitions, a partition may also lose its only worker, so small runs give each node several.

## Figures

One machine of 32 quiet cores, on tmpfs: nine stores with five replicas in five zones, 20 nodes with 25 workers each, and 2 kB a task. Each is a single run.

| | measured | must |
| --- | --- | --- |
| the end of 40 s at 40,000 tasks a second, with all faults | 43.4 s, verified. That is a quarter of the capacity, and no calm run was beside it | 25% later |
| the longest stall | 1.1 s, at the zone's cut | 2 s |
| reruns on live workers; until a dead worker's tasks were given up | none; 6.1 s | none; 10 s |
| ready to started, p99, in that run; in 15 calm seconds at 64,000 a second | 43 ms; 23 ms | 100 ms |
| an urgent task under overload | 0.25 s | 1 s |
| work done at twice the capacity | [0.82 and 0.77](pacing-by-delay.md), on 16 cores | 0.9 |
| a replaced store; a holder of small files | 813 MB in 6.5 s; 70 MB in 1.7 s | 30% of the disk |

Five runs beside builds, at 2,000 to 8,000 tasks a second, also broke no promise and reran nothing on a live worker.

## Rebuilding

A replaced store's log showed two replicas arriving every 0.25 s, whatever their size, and 46 of its 65 partitions were empty spares. So the waits between a move's steps set the rate, and not the copying.
A store now receives eight replicas at once if their old store is not up. Drains and balancing stay at two, since copying does not yield to the night.
Before, on a busy machine, 152 MB took 12.3 s. The two runs differ too much to give a ratio. 125 MB/s is 6% of tmpfs, and would be 23% of a disk of 550 MB/s, so the target is not shown.
The time includes joining, the 3 s until the old store counts as silent, and `node remove`'s own waits. Next: measure with gigabytes on a real disk, let a move's reports go at once and not with the beat, and have copies yield to commits.

## The storm of connections

After a restart of six stores, 2,000 workers [open about six connections each](without-partition-0.md#a-restart-of-all-stores). We guessed that the outsider whom every survey asks was a third of that, and asked none in a vacancy's first 5 s.
They still opened 12,042 and 11,367, so [the change](spikes/no-outsider-while-electing.patch) was dropped. Next: count which partitions a worker addresses meanwhile. Each brings all its replicas, by `turn_from` and by the survey.
