# Rows and dispatch at the customer's size

**Problem.** Four plain jobs stopped a cluster with no fault: [millions behind one task](bugs/million-followers-hang-the-stores.md), [a few nights of history](bugs/kept-nights-collapse-the-stores.md), [a busy collector](bugs/busy-collector-collapses-a-large-job.md), and [a folder for each sample](bugs/folder-for-each-sample-stops-the-cluster.md). In each, one entry's work grew with the job.

## A heavy page

An entry packs as much as it unpacks, beyond a bound. A page that alone exceeded the bound was packed and unpacked at every step.

| option | verdict |
| --- | --- |
| Double the bound at each packing | Scattered work would leave half of all that it touches unpacked |
| Count no heavy page | Rows with large specifications would have no bound |
| Charge unpacked bytes to the entry's budget | Replicas pack as they see fit, so they would run one entry differently |
| **Allow four times the heaviest page met** | Chosen. It needs no format, and mends old logs too |

Five heavy pages in turn could still thrash, so the two lists that grew are bounded too. Followers beyond 1,024 lie in runs of 256. They are told in steps, with the time of the task's end, so that the critical path stays exact. A task's hints for lending names use only the followers in its row.
Spreads stay whole rows, four to a leaf. Rows of hashes would have put a second lookup into the home of every name.

A row still has all of a task's receivers, and a parked task all its trails. Limits bound both.

## Congestion

| option | verdict |
| --- | --- |
| Block the job's queue while a receiver is congested | It can deadlock. A collector on a full partition stands behind its own senders, and only it can free the memory |
| Bring senders back only while the job's queue is short | A busy queue would starve them, urgent ones too |
| **Bring them back at twice the rate of starts** | Chosen. A sender is put aside once, and a swing costs about what was started. Each job has its share |

It costs a sender up to a tick after its outbox has room.

## Many kinds of needs

| option | verdict |
| --- | --- |
| Class folders by the workers' prefixes | A partition knows only the workers that have visited it, and each new prefix needs a pass over the queues. It would not help `disk_mb` or labels |
| One queue for all folders | A folder that nobody reaches would hold up the others |
| **A window on each job's queues** | Chosen. An index has each queue's first task. A dispatch sees the first 16, the first 16 that a worker here is equipped for, 16 that move on at each tick, and one more for each start |

Jobs with up to 32 kinds run as before. The first version lacked the second pane, and [starved the tasks behind unsuited kinds](bugs/unfit-kinds-hold-up-their-jobs-other-tasks.md).
A task behind N such kinds still waits for up to N/16 ticks if no worker that suits it is at its partition. Thousands of *jobs* with a kind each still cost every entry.
