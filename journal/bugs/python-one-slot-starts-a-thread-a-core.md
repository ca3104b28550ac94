# A task of one slot started a thread for each core

**How it showed.** Sixteen numpy tasks took 12 to 22 s instead of 0.3 s.

**Cause.** Nothing set `OMP_NUM_THREADS`.

**Fix.** The keeper sets the thread counts. Libraries read them once, so an interpreter serves only tasks of equal slots.

**Test.** `python/tests/test_clean_start.py`: `interpreters_hash_alike_and_have_as_many_threads_as_slots`.
