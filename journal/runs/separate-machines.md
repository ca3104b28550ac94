# On separate machines

> These are past runs, as they were reported at the time. [The benchmarks](../../docs/benchmarks.md) have the newest figures.

What was measured with every replica on a machine of its own. No run here lost anything or gave a wrong answer; [an earlier one did](../first-runs.md#power-cuts-failed).
[The journal](../separate-machines.md) has the trials that led here, and each bottleneck.

| | target | measured | |
| --- | --- | --- | --- |
| [the goal](#toward-the-goal) | 1,050,000 tasks a second | 477,099 at best, on 128 store cores | **missed** |
| [doubling and draining](#growing-and-shrinking) during a night | a higher rate, and no loss | from 150,000 to 340,000 a second; nothing lost, but one drain cost 23,000 reruns | met, with a **flaw** |
| [four times the stores](#more-stores) | 3.2 times the rate | 4.1 times that of the same machines in threes; 3.18 times that of three faster ones | met on like machines |
| [one store slow](#faults-at-150000-tasks-a-second) | 90% of the pace | 100% over its 15 s; 93% in the worst second, and 78% in another run | met on the mean |
| [40M tasks](#the-night) on 64 store cores | 267 s | 97, 102 and 99 s | met |
| [ready to started](#faults-at-150000-tasks-a-second), p99, at 150,000 a second | 50 ms | 35 to 47 ms, faults included | met, narrowly |
| [faults](#faults-at-150000-tasks-a-second) | no stall over 3 s | 1.3 s | met |
| [all stores lose power](#power-cuts) | nothing acknowledged is lost | nothing was; calls waited 6 s at most | met |
| [the bytes run](#the-bytes-run) | 50% of the bandwidth | 62 to 76% on 3 stores, and 55 to 63% on 12 | met |
| capacity, and a count by state, with 40M stored | 2 s | 0.20 and 0.48 s at the most | met |

## The machines

Sixteen virtual machines of 4 cores and 16 GB for stores, and eight of 8 cores for workers and submitters. No more than 24 machines were to be had.
The network was a tunnel, which took 0.4 cores of a store's machine, with packets of up to 60,000 bytes and an idle round trip of 2 ms. An idle disk synced in under a millisecond.
The machines differ, and their hosts had other tenants, which *withheld* CPU time, so small differences mean nothing. One store's machine, from which a quarter to a half was withheld, was replaced before these runs.

Every cluster was [deployed by the guide](#deploying), with three replicas, fsync and TLS. Unless a run says otherwise it is of `718dd48`, with 2,000 workers of 64 slots, and file bytes at 1/1000.
A night is several jobs with fresh seeds, one from each workers' machine. Submission is inside the clock:

```sh
tablestack init --dir cluster --store s1:7400 … --store s16:7400 --partitions 32
kit/install store store.toml --node N --bootstrap                      # on each store's machine
kit/install worker worker.toml --workers 250 --slots 64            # on each of the eight others, and then:
tablestack generate night --tasks 5000000 --seed $RANDOM > jobN.jsonl
bench/nights --cluster access.toml jobN.jsonl                      # all at once; one with --operator; paced by --rate
tablestack verify jobN.jsonl --name jobN --sample-files 200        # with --allow-reruns, where tasks ran again
```

The operator's query, capacity against leases, ran every second and always found them equal. In the nights, 9 to 14% of messages and 10 to 11% of commits crossed partitions, and a quarter of the tasks had an effect on another.
Every run was verified: all results and times, and one file in 200 or more. Tasks ran again only where that is said.

## The night

40M tasks as eight jobs, on 16 stores and 32 work partitions. No task ran twice.

| | first run | second | third |
| --- | --- | --- | --- |
| time | **97.1 s** | **102.1 s** | **99.0 s** |
| tasks a second | 412,074 | 391,888 | 404,163 |
| withheld from a store, at the most | 8% | 9% | 9% |
| store CPU a task, all replicas together | 68 µs | 70 µs | 69 µs |
| worker CPU a task | 29 µs | 30 µs | 30 µs |
| the operator's query, median and slowest | 0.50 s, 1.7 s | 0.50 s, 1.0 s | 0.49 s, 1.5 s |
| the same afterwards, slowest of three | 0.20 s | 0.16 s | 0.14 s |
| a count by state afterwards, likewise | 0.42 s | 0.42 s | 0.48 s |

A store's memory peaked at about 410 bytes for each task of which it had a replica.

## Toward the goal

The same night at `6d283d0`, on sixteen other machines with 8 cores each. Their hosts withheld up to 44% from one store or another.

| work partitions | tasks a second | store µs a task |
| --- | --- | --- |
| 32 | 446,030 | 79 |
| 64 | **477,099**; 451,773; 422,119 | 89; 91; 96 |

Twice the cores give about a tenth more. With 4 cores [the stores' processors](../separate-machines.md) are the limit. With 8 they were a third idle, and **the limit is how long a slot is held**:
249 ms on the mean in the best run, for 110 ms of sleep, and 128,000 slots over 249 ms are its plateau of 510,000 a second. The goal needs 122 ms. The rest of a turn is commits and the ways between machines.
In the last run a bare round trip took 9 to 40 ms on the mean, by store, an fsync 1 to 7, and a commit 12 to 82.

## More stores

Three stores with 16 work partitions and two machines for workers; twelve with 24 and six.

| stores | tasks | tasks a second | store µs a task |
| --- | --- | --- | --- |
| 12 | 22M | 304,330; 320,980; 312,722 | 70; 66; 68 |
| 3 other machines, at the same time | 6M | 100,134; 97,245; 97,943 | 61; 61; 62 |
| the same 12 machines, as four clusters of 3 | 6M | 76,972; 73,055; 71,318; 81,301 | 81; 85; 86; 76 |

![The rate against the number of stores](plots/scaling.svg)
![Store CPU a task against the number of stores](plots/scaling-cost.svg)

**Against the second row, twelve stores give 3.18 times the rate, which is just under the target.** The last row was run after that had been seen, to compare like machines: against it they give 4.1 times.
The plots have all three rows, and the nights of 40M. On three full stores the operator's query took up to 4.8 s.

### Growing and shrinking

Four stores of 8 cores began a night of 21M tasks on 16 work partitions, at `6d283d0`, and ran at 135,000 to 157,000 a second. Four more joined after 18 s, and the night rose to 320,000 to 350,000 as their replicas arrived, which was over at 62 s.
At 77 s the new stores were told to drain, which took 69 s. Nothing was lost, and every result was right.

**But the last 4% of the night took 37 s, and 23,306 tasks ran again.** Their partition was led by the weakest machine, which sent 50 to 140 MB/s throughout, and spent 39 s copying that partition for the drain.
Workers could not renew their leases there in time, and stopped their tasks. That the copy crowded out the commits is inferred: [`--catch-up-rate`](../../docs/operations.md#where-replicas-go) is fixed, and was above what this link could carry.
An earlier run, on stores of 4 cores with `2a781bb`, went from 90,000 to 205,000 a second, and drained with no rerun.

## Faults at 150,000 tasks a second

One night of 27M tasks on 16 stores, with `--disk-reserve 256M`. It took 183 s and had 9,056 reruns. All 179 queries were answered, the slowest in 2.3 s.
A *stall* is the longest time in which some partition recorded no result. In brackets is a run before it, with the same faults, on a build that had `f16963f` and `1f79652`.

| at | fault | stall | the worst second |
| --- | --- | --- | --- |
| 12 s | a store loses power, and starts 3 s later | 1.1 s (1.1) | 125,000 (118,000) |
| 28 s | another is cut off for 10 s | 1.2 s (1.3) | 116,000 (133,000) |
| 50 s | another is slow for 15 s: 100 disk operations and 10 MiB a second, 50 ms of delay, 100 Mbit/s | under 0.6 s (0.8) | 140,000 (117,000) |
| 76 s | a machine with 250 workers, an eighth of all, is killed for 10 s | under 0.6 s | 130,000 (135,000) |
| 94 s | a store and 250 workers are killed at once, for 10 s | under 0.6 s | 132,000 (132,000) |
| 114 s | a store's machine is destroyed, and a new one starts 65 s later | 1.3 s (1.3) | 124,000 (129,000) |

- **The rate** was back above 90% within 3.2 s of each fault. Over the 15 s after each it was 149,000 or more, since a paced job makes up for a dip.
- **Ready to started** was 35 to 47 ms at p99, by job, over the whole night (35 to 45). It was 74 to 86 until [directories travelled ahead](../directories-ahead.md). A [trial](../directories-ahead.md) with the machine that was then replaced had a job at 98.
- **Dead workers' tasks** started again after 5.1 s.
- **The rebuild** of the destroyed store's 4.4 GiB took 16 s (4.1 GiB in 13), from its installation until `tablestack status` exited with 0. By then the night was ending.

## Power cuts

[The earlier trial](../first-runs.md#power-cuts-failed) was repeated once, on that build with `1f79652`: four stores, 300 workers, and 12,000 tasks a second, beside 24 clients that put files, sent messages and recorded every answer.
Each store lost power in turn, and then all four at once, five times. On the store that was looked at, a file that was never synced was empty after every cut.

| | outcome |
| --- | --- |
| acknowledged files | all 10,207 were read back with the right bytes |
| acknowledged messages | all 13,864 came once, in order |
| the night | all 1,800,000 tasks and all their files were verified; no rerun |
| the operator's query | all 152 were right |
| the longest call | 1.7 s when one store was cut. When all were, for about 3 s: 6.0, 5.3, 5.7, 5.4 and 5.7 s. No call failed |

At `f0ab28f` those waits [grew from cut to cut](../start-time.md), up to 15 s.

## The bytes run

The true 750 kB a task (`generate bytes`), on 128 workers. *The link* is what a store received, on the mean, just before each run, while all the stores sent to each other on four connections each.
In the first runs on such machines a disk took twice that or more.

| stores | file bytes, GB | time, s | MB/s written by a store | the link, MB/s | share of it |
| --- | --- | --- | --- | --- | --- |
| 3 | 14.8; 15.0; 15.1 | 41.4; 39.4; 43.9 | 357; 381; 344 | 469; 614; 558 | 76; 62; 62% |
| 12 | 62.2; 62.6; 61.8 | 55.9; 64.0; 62.9 | 278; 245; 246 | 444; 448; 416 | 63; 55; 59% |

Four times the stores thus take 2.8 times the bytes a second, over links that were a fifth slower. At `dc3c87f` twelve stores wrote 155 MB/s each; [the journal](../bytes-across-stores.md) has why.

## Deploying

The clusters were made by steps 1 to 3 of [Deploying](../../docs/deploying.md): a kit, `tablestack init`, and `kit/install` on each machine, whose units then ran every node. A destroyed store was installed again without `--bootstrap`, and new ones with `--join`.
Two things differed from bare machines. Theirs did not run systemd, so each booted a bare Debian 12 with it in a namespace, on the machine's own network and disk. And the files were not copied by `scp`, which the guide gives as one way.

The Slurm recipe ran earlier, under Slurm 22.05 on one node: its worker ran a verified job, was signalled before the time limit, and left in good order.
