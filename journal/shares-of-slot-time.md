# Shares of slot time

Two owners were promised even shares. One had tasks of 200 ms and the other of 20 ms, and they got 90% and 10% of the slots. A job with plain tasks got no slot at all beside one that stated its memory.

The old rule gave each slot to whoever held the fewest on that partition. It had two faults. Reserved tasks counted as held, and all wait equally long in a reserve, so the rule evened out starts and not slot time.
And the balancer evened out workers among partitions, whoever had tasks there.

## Options

| option | why, or why not |
| --- | --- |
| Count only running tasks | A reserve is filled before anybody knows whose slots will be free. It does nothing across partitions |
| Decayed usage, as in Slurm | We estimated a bias of the task length over the half-life, which is 10% at 10 s. A longer half-life lets a newcomer take everything for as long. Not built |
| Partition 0 gives each job a quota on each partition | It must know what each job can use, which labels and memory hide. Eight slots do not divide among twelve partitions. Not built |
| **Partition 0 adds up each party's lead, and partitions add that to the slots held** | The old rule stays as the fast part of the control, and the lead removes what it leaves over. It needs no estimate of capacity |

A partition reports every 200 ms while slots are contended, and has one report under way at most. No task waits for that, and its row is unchanged.
A lone job has no lead. It pays for one small report and answer beside the wants that its partitions already send at each tick. We have not timed a night with and without them.

## What failed

The figures are slot-ticks in the kernel's scenario with two partitions, 16 slots and four jobs, whose fair shares are 900, 900, 1,800 and 1,200.

| step | all jobs on both partitions | each job on one |
| --- | --- | --- |
| Partition 0 multiplies the reported busy slots by the time | 802, 858, 1,932, 1,208 | not run |
| The reports come at an uneven beat | 802, 910, 1,880, 1,208 | not run |
| The partition adds up its slots at every tick | 832, 936, 1,830, 1,202 | 370, 1,473, 1,578, 1,127 |
| An asker gets workers if it is behind any job that holds slots here | the same | 1,470, 926, 1,670, 652 |
| But not if it is ahead of the job that waits here | the same | 188, 1,672, 1,550, 1,141 |
| A team is also handicapped where its jobs are ahead within the team | 826, 932, 1,826, 1,216 | 862, 978, 1,616, 1,129 |
| **A lead is worked off over 3 ticks, not 5** | 852, 930, 1,824, 1,194 | 866, 922, 1,647, 1,134 |

Samples that are taken only with the reports seem to be biased, because handicaps change just after a sample, and starts bunch there. The last constant was tuned on this scenario.

With three simulated workers of 16 slots on six partitions, and an earlier step of the table, two jobs got these parts of the slots over 31 s:

| tasks | shares |
| --- | --- |
| 1,000 ms against 30 ms | 0.447, 0.451 |
| 900 ms everywhere against 100 ms on one partition | 0.476, 0.457 |
| four slots wide against one | 0.479, 0.450 |
| with memory everywhere against plain on one partition | 0.458, 0.501 |

So 4% to 10% of the slots idled while workers moved. We did not measure how much of that is new.

On a real cluster with a debug build and a loaded machine, tasks of 1,000 ms and 10 ms held 28.7 and 27.7 of 64 slots over 30 s.
The six plain tasks of [the starved owner](bugs/plain-job-starves-behind-tasks-with-memory.md) ended in 29 s, against 14 s when the other job stated no memory.

## Through failovers

`checks/test_teams.py` gives two teams the weights 2 and 1, and each a night and a Python job. The leaders of two partitions are killed and paused in turn for half a minute, and `history` gives the slot time.
Its first run that got so far failed: the lighter team seemed to have 0.85 of its share. Runs without any fault gave 0.89 and 0.90, while the leads stayed small.

We blamed the samples at the ticks, and had partitions integrate each job's slots as `history` does. That gave 0.95 to 0.97, but failed the kernel's scenario, which counts the leases itself.
The fault was in `history`. A task that starts from a reserve did not mark its job as changed, so its time was missed until the job's next change. The new meter had only copied that mistake, and was dropped.

With `history` mended and the shares as they were, three runs gave the lighter team 0.99, 1.01 and 1.01, with a debug build at a load of about 90. Its ceiling of 6 slots was not passed in 165 samples.
In three runs before those, every function failed for a package of the wrong version. Two of them saw 7 and 8 slots, probably of failed tasks that were tried on another worker.

The same test found that a stranger's lookup gave "unavailable" and not its refusal, if an earlier try had had no answer. A write still cannot know what became of that try, and says so.

## Ceilings on slots

Format 15 [divides them otherwise](ceilings-follow-use.md), which ends the first two points under "Left open".

A partition starts a team's tasks only within an allowance, and partition 0 grants only what no other partition can still use. So the ceiling holds without a round trip for a task, and while partition 0 is down.

We first divided the ceiling in proportion to the backlogs. On a real cluster with four workers and tasks of 100 ms, a team with a ceiling of 10 then held 1.4 slots: most allowances of one slot lay where no worker was.
Now an allowance has at least 32 slots, or the whole ceiling, and partitions take turns. A partition with less counts as starved, or the allowances crumble again at each handover.
It also keeps enough workers for its allowances. The team then held 7.8 of its 10 slots with tasks of 1 s, but **still only 1.8 with tasks of 100 ms**.
Its tasks waited in reserves behind the other team's, where they used up the allowance. [They now go first](bugs/open/short-tasks-use-little-of-a-teams-ceiling.md).

## Left open

- A team that is at its ceiling shares it among partitions in turns, and not among its owners evenly.
- An allowance can lie at a partition whose tasks fit no worker, for one turn in each round.
- The simulator has one credential for each role, so it tests the shares of jobs. Those of owners and teams are tested in the kernel's scenarios, and only those of teams through failovers.
