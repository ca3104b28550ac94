# fsspec's `du` failed on a folder with a link

**Found by** a model that tested the files. It raised `TypeError`.

**Cause.** A link's size is `None`, so that no reader takes it for an empty file.

**Fix.** `du` counts it as 0.

**Test.** `test_fsspec_takes_a_link_neither_for_an_empty_file_nor_for_an_empty_directory`.
