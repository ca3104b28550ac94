# A thousand nodes

**Problem.** 100 stores and 900 workers on one machine should idle on under 4 cores, a worker should take
under 20 MB, and nothing that a worker does should grow with the cluster. `bench/thousand-nodes` measures it. All
figures are CPU time on a shared 32-core machine, at a load between 9 and 260. The same binary's idle cost varied by
half with that load, and was *higher* when the machine was quieter, so rows that are compared ran side by side.

This is the record of that run. It led to three decisions with files of their own: [ticks share entries at rest](idle-ticks.md), which brought the cluster to
3.1 to 3.2 cores; [a worker keeps few connections](worker-connections.md); and [a partition asks its neighbours for workers first](asking-for-workers.md).

## A worker

| idle; median of the workers | before, 20 stores | after, 100 stores |
| --- | --- | --- |
| private memory (proportional is within 0.2 MB of it) | 30 MB | 5.4 MB; 7.1 after two nights, and 11 at most |
| resident memory, with 18 MB of the binary that all share | 48 MB | 23.5 MB |
| connections | 24 | 1; 8 after a night |

It asked every store for the map when it started, and kept those connections; now it asks three, and closes them.
Its main thread's runtime had a thread for each core, which would have made 30,000. Each answer to "who leads?" carried the whole
map, and now does only if that is newer. `up` turns huge pages off for a process of one worker: with them it takes 12.6 MB.
Of the private memory, 4 MB is the binary's relocated data.

## Partitions

The default is one work partition for each store, and at least 16. Streams join every pair of partitions, and fewer
make larger batches, so it is the fewest that lets each store lead one. That rests on reasoning.

In a night of 200,000 tasks on 100 work partitions, the root's partition logged 779 entries, the median one 739, the
busiest 1,286 and the map 1,301. The map's leader used 1.08 times the CPU of the median store, and the busiest store 2.1
times. The map hears from each partition five times a second, and whenever that runs out of tasks, so its load follows the
partitions and not the tasks. It adds up all of a job's reports for each that comes, which will show at some thousands
of partitions.

## On `fe4a60e`

One run, with a build beside it. The 100 stores and 900 workers were up in 11.6 s. They idled on 4.4 cores, and on 5.3 after the nights, which misses the target of 4.
Both nights of 200,000 tasks were verified: the calm one with no rerun, and the one in which a store and 90 workers were killed with 821.
When 2,000 workers had to connect again at once, there was no election, and no lease was lost.

## On `0302caf`

One run, on a quiet machine. The nodes were up in 7.7 s. They idled on 4.8 cores, and on 5.5 after the nights, so it was not the build that missed the target.
Both nights were verified: the calm one with no rerun, and the other with 652. The 2,000 reconnections cost no election and no lease.
