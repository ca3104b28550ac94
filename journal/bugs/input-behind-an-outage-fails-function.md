# A function failed over an input that was only out of reach

**How it showed.** In [seed 34003 of the histories](../checks.md#a-function-fails-over-an-input-that-is-only-out-of-reach). One store had been behind, a second came back with an old disk, and the third was away for a moment.
A sound function failed for good with "no replica has the bytes of an input", though the file was whole.

**Cause.** When most replicas lack some bytes and the rest are silent, a reader looks whether the file has changed. A function's input was opened with `/` for its path, so it always seemed to have, and the worker reported that the bytes were gone.

**Fix.** It is opened without a path, and passes on what the replicas have said. So the attempt waits for the partition, and is given back at no cost if that takes too long.

**Test.** `python/tests/test_faults.py`: `a_function_does_not_fail_while_the_only_copy_of_its_input_is_away`. It failed four times of four without the fix.

**Cost.** The function runs again if the outage outlasts its lease, or 15 s. At first, one whose input was truly lost [ran without end](lost-input-reruns-without-end.md) while a store was dead.
