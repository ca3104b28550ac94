# A flush waited for ever after a task was refused

**How it showed.** Once, at a load of 400, `a_task_that_an_ended_job_has_refused_is_an_error` hung for 300 s in `flush`.

**Cause**, by reading. The flush learnt of a refusal only when its place in the feeder's channel was dropped. Tokio keeps an item that is sent while the receiver is being dropped.

**Fix.** The flush also waits for the feeder's failure.

**Test.** `crates/client/src/growing/feeder.rs`: `a_flush_hears_of_a_refusal_unless_it_was_confirmed_first`. It stages the race's outcome; the race itself was not reproduced.
