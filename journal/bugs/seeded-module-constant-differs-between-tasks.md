# What a module drew on import from a seeded generator differed between tasks

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** One module seeded a generator, and another dealt 40 samples into batches with it. Four tasks covered about 28.

**Cause.** Generators were reseeded after each outermost import, and so between two modules.

**Fix.** Each generator has two states. Imports find it as the earlier imports left it, and functions draw fresh numbers. To drop the reseeding would be simpler, but every interpreter would again draw the same numbers.

**Left.** Once a function has seeded `random` or `numpy.random`, or [drawn much from it](import-after-a-draw-differs.md), an import goes on from the function's state.

**Test.** `python/tests/test_like_a_pool.py`: `what_modules_draw_as_they_are_imported_follows_from_their_seeds`.

**What the fix broke.** A model that tested it, and had not written it, found this. A thread that drew during another's import got the seeded numbers. Imports now get their state only while no other thread runs. Test: `a_task_draws_fresh_numbers_while_its_thread_imports`.
