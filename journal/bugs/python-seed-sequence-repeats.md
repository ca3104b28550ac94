# A global `SeedSequence` gave every task the same number

**How it showed.** Each task called `default_rng(root.spawn(1)[0])`. A plain loop draws different numbers that way, and the tasks drew one.

**Cause.** Each task had a copy of `root`, with the same count of children.

**Fix.** A task's label is added to the copy's `spawn_key`, and its pool is kept. So its children differ between tasks, and `default_rng(seeds[i])` gives what it gives locally.
`root.spawn(n)[i]` in a task still differs between tasks and repeats between runs, but is not a process pool's number. To move the count of children instead would leave 32 bits, in which large jobs collide.

**Test.** `test_clean_start.py`: `..._global_seed_sequence_...` and `..._that_a_module_seeds`.
