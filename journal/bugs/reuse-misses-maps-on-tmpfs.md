# `--reuse` missed a write through a map on tmpfs

**Found by** a model that read the code. Another reproduced it.

**How it showed.** A byte of a shared file was changed through a map, and all its readers were reused.

**Cause.** On tmpfs such a write may leave the file's times, which were its version.

**Fix.** The recipe has the hash of each input on tmpfs, and an output there is reused only if it has its receipt's hash.

**Test.** `test_reuse_notices_a_write_through_a_map_on_tmpfs`, which fails on the old code.

**Cost.** Such an input is read twice. The lineage still has one version for both contents.
