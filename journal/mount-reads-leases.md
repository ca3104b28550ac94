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
So are a killed task's appends refused after any truncation, if its keeper has gone and cannot be asked.

**A wrong guess.** At first every killed writer's appends were refused after any truncation that its mount had not seen, so that no clock decided. A model that tested this showed the price: a logger that was stopped by SIGTERM lost all lines that it had written after another machine had rotated its log, and so did its neighbours.
The mount cannot tell that logger from a woken writer that is no task. So for those the time of the last write decides, as before, and a wrong clock can still cost an error or an extra line. `a_stopped_logger_keeps_its_lines_from_after_a_rotation` guards that.

**Prices.** Each change to a name reads its caller's ancestors in `/proc`, and a task's also reads its keeper's descriptors.
A mount that may not read the keeper's descriptors knows only of kills, as before. A draft that a lost attempt shares with a live writer is refused only after a truncation or an edit.

Milliseconds, in three alternating runs under a load of over 100. The old build is a release build of `e2210dd9`, and the new one an optimized debug build, so only large differences count.

| | old | new |
| --- | --- | --- |
| 200 new files by `echo >` | 2,231–2,807 | 2,177–3,902 |
| 100 existing ones, by `/bin/echo >` | 2,316–2,610 | 1,874–3,219 |
| deleting the 200 | 751–1,872 | 839–1,406 |
