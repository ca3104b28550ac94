# A task that read a million files never started

**Found by** a model that tested very large jobs.

**How it showed.** 10,000 tasks wrote 100 small files each, and one task read them all. After 101 s it still waited for names. `4637c3a` ran the job in 12 s.

**Cause.** A task looks ahead for 16,384 missing names at a time. Each time, its plan indexed all the trails that it had gathered so far, which took quadratic time. Once a pass took 48 s, its first trails expired.

**Half a fix.** From format 14 on, a look ahead for inputs indexes only the newest 16,384 trails. The inputs that it looks for have none yet. Only the last, whole plan indexes all.

**Measured** once each, with a debug build. At high priority on 16 cores the job took 38 s, and was verified. Starved of CPU, at a load of 100, it had not ended after 100 s.
So a pass that outlasts its trails can still begin again. Each round also still moves the list of all trails, and skips over the inputs that it has seen.

**The other half.** On stores that were short of CPU time, the first trails expired after 48 s, and the pass began again. From format 15 on, a very large start or commit keeps its own walks for as long as answers arrive. A commit that has lost its trails looks ahead in linear time too.
The first version kept them by the transaction's timestamp, and lost them, since one start can park under several.

With all stores on one core, at a load of 114, the job took 35 s and was verified. Before, it had not ended after 200 s. The last, whole plan is still one step of about a second, and the task's row has all its trails.

**Test.** `a_task_with_very_many_reads_keeps_its_first_names_while_it_slowly_finds_the_others` shows that format 14 does not start such a task, and that format 15 does.
