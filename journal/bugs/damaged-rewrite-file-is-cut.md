# One wrong byte cut the log's file of copies

**How it showed.** `damaged-rewrite-file-is-cut`: the `.rewrite` file was cut to its header, and the only copy could never start again.

**Cause.** That file has no serial numbers, so damage passed for a torn tail.

**Fix.** It was mended already: its length is [noted after each purge](../../crates/db/store/src/disk/copied.rs), and a cut before that is refused.
The script passes.

**Test.** `damage_to_what_a_purge_has_copied_is_never_taken_for_a_torn_tail` in `crates/db/store`.

**Cost.** None.
