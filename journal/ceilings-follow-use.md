# Ceilings that follow use

**The problem.** [A team's ceiling on slots](shares-of-slot-time.md#ceilings-on-slots) went round the partitions by a timer, whatever waited there. So it lay with [tasks that fit no worker](bugs/waiting-gpu-job-stops-its-team.md), with [a partition that was down](bugs/down-partition-stops-a-team.md),
away from [urgent tasks](bugs/urgent-job-waits-behind-its-capped-team.md), and away from [the free slots](bugs/unreached-ceiling-halves-a-teams-share.md).

**The rule**, from format 15: the ceiling goes where the team's next slot would go without one, and the slots follow it. What bounds the sum is unchanged: a partition is granted only what no other can still take.

| part | how |
| --- | --- |
| who goes first | The highest priority, then the owner and job that are behind, then whoever has the allowance, for 5 s |
| how much | Equals share by max-min fairness. A share is at least 32 slots, or half the ceiling |
| tasks that may fit no worker | They ask for one task, and for all once one has started. Those with resources ask for three times what they hold. After a second of unused allowance they rest, and get only what is left over |
| a silent partition | It loses its place, and keeps what it was granted |
| free slots elsewhere | While the team is behind, its want for the rest of an allowance goes before other teams' tasks, as an urgent want does |

## Options

| option | verdict |
| --- | --- |
| No turns at all | A partition that is fed for ever would starve the others' tasks of the same job, such as a Slurm queue. Not built |
| Leave out the tasks that no known worker suits | It misses a GPU that exists and is busy. Not built |
| A standing allowance for one such task | If that is as wide as the ceiling, it stops the team. Not built |
| Ranked allowances alone | Built. Beside a ceiling of 60, a team of weight 3 held 23.5 of 64 slots, and in the kernel's scenario 8.6 of 16. We had guessed that the balancer would bring the workers. It brought all to one partition, where the other team took what the allowance left |
| **Those, and the slots follow** | 44.6 beside the other's 15.3, and 12.2 of 16 in the scenario |

Tasks that state their memory first asked for only three times what they held, and slots did not follow them. The scenarios on two partitions passed. On sixteen, the allowances crumbled to a slot each, and that was worse than the timer.
These are a team's slots beside another's backlog, with tasks of 1 s on four workers of 16 slots:

| the team's tasks | ceiling | the timer | that first design | now |
| --- | --- | --- | --- | --- |
| with memory, at weight 3 | 60 | 25.4 | 6.2 | 40.5 |
| with memory | 10 | 5.1 | 3.3 | 7.2 |
| four slots wide | 12 | 0.8 | 3.6 | 8.0 |
| plain, of 100 ms | 10 | 3.9 | 3.2 | not run again |

All figures of real clusters are single runs, at a load of 80 to 300. The timer's are of a release build, and the others of a debug build. No sample passed a ceiling.

## What it leaves

- [Very short tasks](bugs/open/short-tasks-use-little-of-a-teams-ceiling.md) spend most of their allowance in reserves.
- [A partition that is down](bugs/open/down-partition-keeps-its-part-of-a-ceiling.md) keeps its part.
- On a full cluster, tasks with needs or of several slots get about 70% of a low ceiling. No test guards those figures.
- A task that rests beside its team's backlog tries again after 3 s, plus a minute times its part of the ceiling.
