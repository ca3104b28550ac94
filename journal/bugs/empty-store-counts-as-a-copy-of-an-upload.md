# A store that came back empty still counted as a copy of an upload

**Found by** a model that tested the holders and had not written it.

**How it showed.** Each store was emptied in turn during a `fs put`, which then exited with 0 for a file without any copy.

**Cause.** A holder's first review left out open volumes that had no block yet, though blocks are synced before they are offered.

**Fix.** The review lists every volume that names the holder, and a lookup that came first hides none from it.

**Test.** `a_holder_without_the_file_hears_of_an_open_volume_even_before_that_has_a_block`, which asserted the opposite.
