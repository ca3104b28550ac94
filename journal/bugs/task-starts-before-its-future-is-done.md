# A task started before its future was done

**Found by** a model that tested `e2210dd9`.

**How it showed.** A function that was `after` a program read the old file on the shared disk, in 10 of 10 jobs.

**Cause.** The future stood for the program's id, and not for its export's.

**Fix.** `after` and arguments stand for the export, for futures, spawned tasks and ids. An id that is used before its program is submitted, or that names another task's child, cannot be looked up, and still stands for the program. A program that comes after an exported one no longer overlaps with the export.

**Test.** `test_a_function_waits_for_the_export_of_the_program_before_it` in `test_futures.py`. It fails on a build of `e2210dd9`.
