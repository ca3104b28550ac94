# One blind worker stops all readers

**Found by** a model that tested `e2210dd9`.

**How it showed.** One worker has no free file descriptors, and cannot fetch a reference that all tasks read. Its partition takes the file for lost, and stops all its readers. Five sound machines idle for 15 to 84 s of a job of 26 s, while 2,900 tasks wait. `task explain` says that the stores have no good copy, and `status` exits with 0. It comes again whenever that worker gets a task. 4 of 4, with one partition; with the default number only the worker's own partition stopped.

**Cause,** as read at that commit. `worker/src/attempt/mod.rs:164` calls any unreachable bytes stranded, and `os/scheduler/src/attempts/waits.rs:73` believes one worker, though others read the file at that moment. The scout may go to the same worker. Ask a second node first.

**Fix.** Bytes count as stranded only when two nodes have missed some of one keeper's within 30 s, or one task has missed them twice. The first report only refers its task to another node.

**Test.** `a_worker_that_cannot_fetch_stops_no_other_reader_and_is_named` in `crates/testing/sim/src/stories/sickness.rs`.

**Cost.** When bytes are really stranded, one task makes one more attempt.
