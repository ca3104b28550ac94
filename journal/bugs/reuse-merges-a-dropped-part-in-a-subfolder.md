# `--reuse` merged a dropped part that lay in a subfolder

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** A function merged `/parts/*/out`. After part 3 was dropped from the job, it still gave `123`.

**Cause.** Old outputs were looked for within one listing at a time.

**Fix.** The check covers all of an attempt's listings, and comes at its end, so their order does not matter. An opened output of an earlier job fails the task if the same search has led to one of its own job. A search is a listed directory, and the part of the path that no listing gave.
To count everything below a listed directory was rejected: libraries list a project's folder, and a reference file that is opened there by its path is meant.

**Test.** `test_reuse.py::test_a_function_does_not_merge_a_dropped_part_in_a_subfolder`.

**Cost.** Such a function runs to its end before it fails.
