# import-after-a-draw-differs

What a module draws from `random` as it is imported can differ between tasks, though another module has seeded it. That takes a function that imports it after drawing about 20,000 numbers, or while another thread runs. Import it first.

**Who found it.** A model that read the journal. The model that mended this area wrote the script.

**How it showed.** The bug breaks P32 of [the promises](../../checks/PROMISES.md). One run ended with:

    the constants are {0.27427943895446594, 0.23187166171598184}

**Cause.** An import gets [the state that earlier imports left](seeded-module-constant-differs-between-tasks.md), unless the function has seeded the generator. A generator does not say whether it was seeded or drawn from.

**First fix.** The interpreter replayed the first 64 blocks of the function's stream, and looked for the state among them. That was a guess, and it lent nothing while another thread ran.

**Fix.** The main thread's imports always get the state that earlier imports left, whatever the function has done and whichever threads run. Other threads' imports get the function's state, since a generator has one state at a time. The replay is deleted.

**Rejected.** To reseed only `random` and `numpy.random`, and leave imports alone, is less code. But a module's `rng = default_rng(42)` would then give every interpreter the same numbers, which the manual had promised that it does not.

**Cost.** A seed that a function sets no longer reaches what a module draws as it is imported. A thread that draws while the main thread imports gets the modules' numbers, as in a process pool.

**Test.** `test_like_a_pool.py`: `a_function_does_not_change_what_a_later_import_draws`.
