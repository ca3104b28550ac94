# Metrics and the dashboard

**Problem.** A task has some tens of microseconds in all, and there may be 40 million. Watching must not add to the first, nor
grow with the second.

**Metrics.** Counters of their own, raised for each task, were the usual way. But the rows count everything already, so a scrape
asks each shard once and sums them. They are then replicated too, and outlive a restart. Only commits and syncs are timed for
this, each of which carries many tasks. In a profile of one store at about 500,000 tasks a second, scraped every second, the
histograms, the sums and the HTTP thread had 0.16% of the samples together. That includes each task's wait, which was recorded before.

**A chart needs a past.** By reasoning:

1. *The page subtracts one answer from the next.* It opens empty, just when somebody wants to know what happened.
2. *Group `tasks` by `finished_at`.* That is a pass over every row: a second, at 40 million.
3. *Each partition keeps a row for each of its last 1,000 seconds*, made at a tick from counts that it has anyway.

We chose 3, the table `activity`. With 2,000 workers and 40 million tasks on one store, at rest, the page's transaction took
30 ms and was 6 kB, the map of partitions 11 ms, and the list of failures 53 ms (medians of 11 or 7; load average near 40). The
browser used 3% of a core. During a night on three stores, at a load average of 130, the transaction took 460 ms.

**The sign-in.** A password in the link's fragment would never be sent to the wrong port, as a cookie can be. But the page would
have to be served to strangers first, and they are to get nothing. So it is a cookie, and only an observer can have one.

**HTTP.** The first version used hyper. It turns on a feature of `smallvec`, which lies under all of DataFusion, and so every
existing build would have begun again. With one request to a connection little of hyper was in use, so the port takes its
parser, `httparse`, and its types, and writes the response itself.

**What failed.** After a refusal the port read on for a second, so that the client would get its answer and not a reset. On
loopback that took in over 500 MiB of noise, which the test of abused ports caught. It now stops after 256 KiB.

The first page said "0.5 s left" of a night that had minutes to go, since it knew only the tasks submitted so far. `jobs` now
says whether a job is `sealed`, and the number of its tasks is [estimated](job-estimates.md).

## What each panel reads

| panel | shows |
| --- | --- |
| charts | the last 15 minutes of the table `activity` |
| time left | an estimate from the last 30 seconds. It says *about* while [the number of tasks is estimated](job-estimates.md) too |
| workers | a square for each worker, the busiest first |
| lag | the entries that a partition's slowest replica has yet to receive |
| failures | the latest 20 of each of three jobs, with the end of their output |
| console | your own query, up to 5,000 rows or 1 MiB |

While the page is visible, it takes two snapshots every two seconds, and reads only counts. The list of failures reads tasks' rows, for at most a twentieth of the time.

A panel that is eight seconds old, or whose query failed, is marked *stale*, and a banner says why. Banners also name full stores, and partitions that lack a replica.
