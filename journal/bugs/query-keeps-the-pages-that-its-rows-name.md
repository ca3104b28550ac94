# A query kept every page that its rows named

**How it showed.** Stores with a limit of 300 MiB held 13M waiting tasks. `select count(*) from dependencies` took them to 700 to 809 MiB, and their tests allow 428.
The tests were then made to stop at 700,000 tasks a job, which hid it.

**Wrong guess.** We blamed the portions of a scan, which grow with the table. But a scan of `tasks` in the same portions added only some 30 MiB.

**Cause.** `dependencies` looked up the id of each follower, even for a count. A night's first tasks have followers on every page, so one portion unpacked a whole job.
No smaller portion would help, since one row does it. Those pages were counted, but against a `--sql-memory` of 1 GiB, whatever the store's own limit.

**Fix.**

- A lookup outside the portion is a *glance*. Glances go through a view of their own, which is replaced whenever it is full. That also serves the writers of files and the receivers of messages.
- A follower's id is looked up only if it is wanted.
- Large portions are reserved from the memory for queries, and shrink when little is free. An answer that is collected from a whole table is counted as it grows, and not only once it is made.
- Unless `--sql-memory` is given, work inside a store gets a quarter of `--memory-limit`, between 64 MiB and 1 GiB. Snapshots are given up before they take the store further than that beyond its limit.

**Measured**, once each, on 13M waiting tasks with a limit of 300 MiB. Each figure is the largest peak of three stores, in MiB, from about 210 at rest.
Before was a release build, whose figures include some 60 MiB of program. After was a development build, so the times cannot be compared.

| query over `dependencies` | before | after |
| --- | --- | --- |
| `count(*)` | 716 | 231 |
| the rows of one task | 626 | 292 |

**Tests.** `room::the_followers_of_one_task_are_listed_in_less_memory_than_they_take`, and `glances_at_every_page_keep_few_unpacked`.
The other tests of `room.rs` again fill their stores until one refuses work. They pass `--evict-above=1T`, since a store that evicts in good time is never full.
