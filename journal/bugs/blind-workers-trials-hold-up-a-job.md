# A blind worker's trials hold up the end of a job

**Found by** the simulator's story of a worker that cannot fetch. Its author [loosened the story](../changed-tests.md#the-changes-from-58d79661-to-ab653df7), and another model traced it.

**How it showed.** A job of 40 s took 70. The worker was set aside after 19 s, and then got a trial task each second. It had eleven when the others ran out of work.

**Cause.** Each read waited out its 15 s, to find what the last one had found. One task waited for another's fetch of the same block, and then for its own.

**Fix.** A process that has given a read up, and has had no block from another machine since, gives the next reads up after 3 s. That applies only to reads before a task's work, so nothing is lost.

**Test.** `a_worker_that_cannot_fetch_stops_no_other_reader_and_is_named` in `crates/testing/sim/src/stories/sickness.rs` bounds the whole job again.
