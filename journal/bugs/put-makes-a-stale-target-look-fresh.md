# A copy of a tree made a stale target look fresh to `make`

**Who found it.** A model that tested a lab's workflows, and had not written the code.

**How it showed.** `fs put --recursive` dated each file by the end of its upload, so a large, stale target became newer than its edited source. `make` in a task then saved the old result.

**Cause.** Tree copies carried no times.

**Fix.** `put` sets each file's time in the transaction that writes it, and `get` before the rename. A file whose bytes are unchanged gets its source's time too. `get` also syncs each new file before it names it, so a power cut leaves none short; no test cuts the power.

**Test.** `crates/cli/tests/cluster/trees.rs`: `files_keep_their_times_in_both_directions`.

**Cost.** A batch holds 128 files instead of 256, and `get` makes two syncs for each new file.
