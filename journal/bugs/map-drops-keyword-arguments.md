# `map` dropped its keywords

**Who found it.** A model that tested the package and had not written it.

**How it showed.** `executor.map(f, items, scale=10)` ran `f` without `scale`, and `buffersize=8` submitted all 20,000 items.

**Cause.** `map` took `**_`, so that Python 3.14's `buffersize` would be no error.

**Fix.** `map` obeys `buffersize`, and an unknown keyword is a `TypeError`.

**Test.** `test_calls.py`: `a_map_refuses_an_unknown_keyword` and `a_map_reads_only_its_buffer_ahead`.
