# A program's log: its end in a row, and the rest on the tape

**Problem.** A log must outlive its worker, be there for a task that failed, and be reachable by SQL. Rows are in memory on
three stores, a query reads only rows, and tasks that have no log must pay nothing.

**Options**, chosen among by reasoning alone. *Files* would be a failed task's only effect on the names, would cost
every command two of them, and would outlive their job. *Rows alone* would make a million chatty tasks
half a terabyte of memory, unless the logs were too short to use. *The tape alone* is out of a query's reach.

**Choice.** Both: the last KiB of each stream in a row, and the rest of 256 KiB on the tape, attached to the report that
ends the attempt. The rows have a table of their own, so a task's row has not grown. What a chatty task costs in memory
is bounded by those 2 KiB.

**Measured** with the kernel's benchmark on a night of 400,000 tasks, just before and after the change. Instructions were
counted by Cachegrind, since the machine was too busy for times, and include making the job.

| | instructions | peak memory | bytes of calls a task |
| --- | --- | --- | --- |
| before | 33,625 million | 540,676 KiB | 799 |
| after | 33,621 million | 540,552 KiB | 800 |

**Left out.** A log cannot be read while its program runs, and only the last attempt's is kept.
