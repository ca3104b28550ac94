# `--reuse` merged the part of a dropped function

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A merge took in a dropped function's part.

**Cause.** The search for remnants looked only at sealed nodes.

**Fix.** It looks at every file that a task wrote. A function that does the merging had no such check at all. It now fails if it opens an earlier job's output that it has listed beside its own job's.

**Test.** `programs::reuse::remnants::a_dropped_tasks_part_is_not_merged_whatever_made_it_and_its_folder` and `test_reuse.py::test_a_function_does_not_merge_the_part_of_a_dropped_task`.

**Cost.** Some runs that were done now fail, and name the file.
