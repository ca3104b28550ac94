# `make` kept a stale target

**How it showed.** `exec-make-keeps-a-stale-target`: ten tasks of ten saved a target that was older than its source.

**Cause.** An input had the time at which it was copied, so the order of the names decided which was newer.

**Fix.** A program's lease holds the times of its inputs, and the keeper sets them. Copies of names carry no time, so programs borrow their inputs' names. A time in each copy would have cost `sim` tasks 8 bytes an input.
A `stat` by the worker would have cost a round trip, and could have seen a later version.

**Test.** `cli`: `inputs_have_the_times_of_their_files…`.
