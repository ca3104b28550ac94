# A deep folder killed the worker

**How it showed.** `deep-folder-kills-worker`: a program made a folder 16,000 deep and killed its keeper. The worker overflowed
its stack, with all its tasks.

**Cause.** `remove_dir_all` recurses.

**Fix.** The walk keeps its levels on the heap, and two descriptors open. A worker that is root enters only those folders that
belong to the program's user.

**Test.** `programs::litter::a_worker_clears_a_folder_of_any_depth_for_a_keeper_that_was_killed`, and the unit test in the
sandbox's `litter`.

**Cost.** None.
