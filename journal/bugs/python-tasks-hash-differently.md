# Tasks disagreed about `hash`

**How it showed.** 100 distinct words, shared out by `hash(word) % 4`, counted as 277.

**Cause.** Each interpreter drew its own hash seed.

**Fix.** The keeper gives every interpreter the same `PYTHONHASHSEED`.

**Test.** `python/tests/test_clean_start.py`: `interpreters_hash_alike_and_have_as_many_threads_as_slots`.
