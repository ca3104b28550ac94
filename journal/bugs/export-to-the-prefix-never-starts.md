# An export to the prefix itself never started

**Found by** a model that tested `e2210dd9`.

**How it showed.** It waited for a worker that reached the folder above.

**Cause.** An export's labels were the parents of its URLs, also of folders.

**Fix.** They are the labels of the program's outputs. A first fix put the outputs' names into the export's work, which changed the bytes of format 14, and was undone. An export that an earlier release has stored keeps its labels.

**Test.** `test_an_output_folder_may_be_the_prefix_itself` in `test_folders.py`, and `an_export_has_the_bytes_of_format_14`. It fails on a build of `e2210dd9`.
