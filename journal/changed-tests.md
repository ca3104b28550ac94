# A review of the tests that changed with format 12

**Problem.** Between `8255b81f` and `2ebd6b4a`, some tests were changed by the author of the code that they test, and some so that they would pass.
We read every hunk in that range that removes a line from a test, a story, a fault or a check.

| test | what had happened | now |
| --- | --- | --- |
| `room.rs` | It stopped at 700,000 tasks a job, so no store was full | It fills until a store refuses work. [A query's memory](bugs/query-keeps-the-pages-that-its-rows-name.md) is mended |
| `test_full_stores_start_again...` | It waited for a refusal that lasts 3 s, which eviction has ended | The stores evict late, and are killed once all have been full. The refusal is checked on a store that no eviction can help. [The submitter](bugs/submitter-gives-up-on-a-busy-partition.md) is mended |
| `small_tasks_do_not_starve...` | A random draw was removed, so that it passed | [The scheduler](bugs/wide-task-loses-its-claim-in-a-reserve.md) is mended, and the story has two more seeds |
| `rot_other_copies` | It matched files by name, and each store names its shared blobs in its own way. So it harmed none of those | It follows the lists of pieces. It still misses the pieces that are newer than the last checkpoint |
| `a_large_upload_waits...` | It no longer checked that the room comes back, or with which error | It checks both |
| `a_task_that_holds_a_tenth...` | It was dropped, since simulated tasks now reserve. Functions do not, and the rule had no other test | It is a case of the story above, with narrower bounds. An attack checks that such a function runs again and then fails |

The other changes follow a change of design, and are as strict as before: the log's engine, gathering, reader bits, and links in the mount.

Three tests failed although the system did as documented, and were replaced:

- The fault `rot-and-rebuild` failed on seed 2 at a rate of 3,000. It asked `node settle` to succeed while a dead store had the last good copy of some blocks, and `settle` rightly said that volumes were not at rest.
  That one answer is now allowed before the store returns. Afterwards all must settle, and every file is read back.
  That seed then still failed. Four reads were rightly told that the holders were unavailable while the only good copy was dead, and the judge took `OutOfReach` for a wrong answer. It had no other complaint.
  The judge now allows that error only for a read that ends while this fault has the last good copies away. The fault also had to learn `settle`'s new words.
  The seed then passed once, with three faults, on a development build. No read met the error in that run, so only a doctored record tests the allowance.
- `a_statement_that_is_stuck_in_planning...` failed in 2 of 6 copies. Its timeout of 100 ms could pass while the statement asked a store for the time, and so before it was stuck. It now runs in a transaction that has its time and its snapshot already. A bare `begin` was our first try, and failed in 7 of 8: the statement then waits for the snapshot.
- `lookups_by_worker_and_state...` failed in 6 of 6 copies on two cores, and in none of 22 on more. Starved stores lose leaderships, and a transaction then its snapshot. Such a round now begins again. Any other error, and any difference between two answers, still fails it.
