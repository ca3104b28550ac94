# A task whose input was lost ran without end while a store was dead

**How it showed.** A file was damaged on every store, and one of them then died. A function that read it ran twice a second, with no error, until that store was back or removed: 59 times in 40 s.
It had failed at once before [another fix](input-behind-an-outage-fails-function.md). A program's task was given back just as often, and always had been, though the program never began.

**Cause.** When most replicas denied some bytes and the rest were silent, a fetch gave up at once with an error of its own, so that its caller could look whether it still wanted them. To a worker that was an outage, for which it gives a task back.
The replicas that deny may only be behind, so nobody dared to say more.

**Fix.** The fetch finds the partition's true leader, and asks that. It has the rows of all that was saved, so it denies only bytes that have been freed, or that every store has denied, the dead one too. That is final, as it is when no store is dead.
Without a leader the fetch waits as in any outage. So the error in between is gone, with the code that handled it.

**Test.** `lost_bytes::a_file_that_is_lost_everywhere_fails_its_readers_though_a_store_is_dead`, and `a_function_whose_input_is_lost_runs_once_and_fails_though_a_store_is_dead` in `python/tests/test_faults.py`.

**Cost.** Three more round trips before a reader hears that its file was deleted, while a store is down. If the partition has no leader, it hears of that outage instead.

**Limits.** If the dead store has not denied the bytes, it may have the last good copy. The task then waits for 15 s at a time, and [rests in between](readers-of-a-stranded-file-hold-slots.md). `status` says that replicas are fetching bytes, and the worker's log says why it gave the task back.
