# An urgent task waited for 29 s

**How it showed.** The script `priority`. Tasks of priority 100 waited for up to 29 s behind tasks of 1 s, while 318 of those started.

**Cause.** Workers stayed at their partition, which gave out its free slots before it looked at what others wanted.

**Fix.** [A partition gives its next free slot to a more urgent task elsewhere.](../urgent-tasks.md)

**Test.** [`an_urgent_task_gets_the_first_slot_that_comes_free_anywhere()`](../../crates/os/kernel/tests/scenarios/priorities.rs).

**Cost.** Each priority has a request for workers of its own, so there are more of those.
