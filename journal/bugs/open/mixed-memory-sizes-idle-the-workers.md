# Mixed memory sizes idle the workers

**Found by** a model that tested `e2210dd9`.

**How it showed.** 8,000 short programs ask for 256, 1,024 or 2,048 MiB, on two workers of 4 GiB. They run at 24 to 34 a second, and the workers mostly idle. If all ask for 2,048, they run at 300 to 820. With one partition the mixture runs at 1,200. `ddf19c2d` is as slow with such mixtures. With eight workers and tasks of 100 ms the loss was small. 4 of 4.

**Cause,** as read at that commit. Probably `dispatch/needs.rs:133`: the partitions earmark memory for each other's tasks, and a worker is held for 50 ms at each move.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/lab/mixed-memory-sizes-idle-the-workers.py) shows it.
