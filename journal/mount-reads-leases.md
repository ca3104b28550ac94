# A mount reads its tasks' leases

**Problem.** When a frozen machine wakes, a lost attempt can get a turn before its keeper kills it. [Its lines then landed in its rerun's output](bugs/woken-attempt-brings-its-old-lines-back.md), and once it emptied the rerun's result.
The mount asked only whether a thread was being killed already, and compared the time of its last write with that of the truncation.

| option | verdict |
| --- | --- |
| Date a killed writer's draft by its first unsaved write | A line that is written after the waking would still land, and a wrong clock still decides |
| Ask the worker before each change | A new message, and a paused worker would stall every change |
| Refuse all of a lost attempt's saves | A job that loses its lease in an outage would lose the log that says how far it came |
| **Read the keeper's timer in `/proc`** | Chosen. The worker already keeps that timer at the lease's end, on a clock that goes on through a suspend |

Once the timer has run out, the attempt's changes to names and its truncations wait until it is killed, its first write after a save fails, and its draft is saved only over the version that it began from.
A killed writer that is no task needs no clock either: its appends are refused if the file's run of appends is another than it last saw.

**Prices.** Each change to a name reads its caller's ancestors in `/proc`, and a task's also reads its keeper's descriptors. A logger that is killed after another machine has rotated its log by truncation now loses all its unsaved lines to `--scratch`, also those from after the truncation.
A mount that may not read the keeper's descriptors knows only of kills, as before. A draft that a lost attempt shares with a live writer counts as a killed writer's.

Milliseconds, in three alternating runs under a load of over 100. The old build is a release build of `e2210dd9`, and the new one an optimized debug build, so only large differences count.

| | old | new |
| --- | --- | --- |
| 200 new files by `echo >` | 2,231–2,807 | 2,177–3,902 |
| 100 existing ones, by `/bin/echo >` | 2,316–2,610 | 1,874–3,219 |
| deleting the 200 | 751–1,872 | 839–1,406 |
