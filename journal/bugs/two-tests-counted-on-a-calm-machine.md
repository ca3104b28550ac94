# Two tests counted on a calm machine

Both failed in one full run, at a load average of 470. In both the test was wrong, and was replaced.

**`every_invariant_fails_when_partitions_are_read_one_by_one`** plants a bug, and demands that each invariant's query sees it. The query on capacity sees it only if a full worker moves in the 20 ms between the reads of two partitions.
The test waited for that to happen by luck, and in 120 s it did not. Now a torn transaction reads each partition when it first needs it. The test reads one, moves the worker, and then demands the wrong answer at the first try.
It also demands the right answer of a true snapshot round the same move, which is new.

**`logs_can_be_json_and_say_nothing_of_work_that_goes_well`** allowed the lines of an election. A starved store handed over a partition, which took 2.3 s. A worker got no answer from it for longer, took its free slots elsewhere, and said so, as it should.
The test now allows those two lines too, but only of a partition whose leader changed within 10 s of them.

Six others failed in the next full run, in two stalls of 5 to 9 s that every cluster on the machine had at once. Two copies of `starved-store-reruns-tasks` were running beside it, each with 256 spinners on one core.
Those tests were right, and are unchanged. `scripts/known-issues` now runs such a script alone.
