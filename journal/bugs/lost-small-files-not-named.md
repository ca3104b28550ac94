# Small files that an unsafe recovery had emptied were not named

**How it showed.** By reading, and then on two stores. A small file was deleted, the store with its name went back in time, and the cluster was recovered. The file was listed, though no row kept its bytes.
The command counted one broken reference, but `status` named nothing, and `blocks.lost` was null.

**Cause.** Stores find lost bytes by reading what their rows of blobs name. Here the row was gone too. The repair noted such references only for large files.

**Fix.** The repair [notes them](../../crates/db/engine/src/builtin/references.rs) in `sys.lost_blobs`, until the last name is deleted. `status`, the metric `lost_values` and `blocks.lost` show them.

**Test.** `small_files_that_an_unsafe_recovery_brings_back_without_their_bytes_are_named_until_they_are_deleted`, and the kernel's `bytes_without_a_name_are_freed_and_names_without_bytes_are_reported`.
