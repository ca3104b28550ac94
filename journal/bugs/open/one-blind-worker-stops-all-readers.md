# One blind worker stops all readers

**Found by** a model that tested `e2210dd9`.

**How it showed.** One worker has no free file descriptors, and cannot fetch a reference that all tasks read. Its partition takes the file for lost, and stops all its readers. Five sound machines idle for 15 to 84 s of a job of 26 s, while 2,900 tasks wait. `task explain` says that the stores have no good copy, and `status` exits with 0. It comes again whenever that worker gets a task. 4 of 4, with one partition; with the default number only the worker's own partition stopped.

**Cause,** as read at that commit. `worker/src/attempt/mod.rs:164` calls any unreachable bytes stranded, and `os/scheduler/src/attempts/waits.rs:73` believes one worker, though others read the file at that moment. The scout may go to the same worker. Ask a second node first.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/gray/one-blind-worker-stops-all-readers.py) shows it.
