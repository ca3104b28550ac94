# Stores ended at a restore if their binary had been replaced

**Found by** a model that tested the operator's tools and had not written it.

**How it showed.** `restore` exited with 3, and no store ran.

**Cause.** The restart ran `current_exe()`, which then ends in ` (deleted)`.

**Fix.** It runs `/proc/self/exe` in that case.

**Test.** `whole_backups::a_store_whose_binary_has_been_replaced_still_starts_again_after_a_restore`.
