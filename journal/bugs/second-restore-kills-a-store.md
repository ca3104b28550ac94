# Two restores at once could kill a store

**How it showed.** Two restores of one backup began within 0.2 s of each other. In 2 of 60 trials a store panicked, and in most of the others the loser said that a store's disk had failed.

**Cause.** A store deleted the earlier plan's folder as the later one came, though a thread still used it. That thread's tables had evicted pages to the folder, and needed one back.

**Fix.** A store [deletes](../../crates/db/store/src/staging.rs) only a folder that it can lock. The switch to the restored replicas deletes the rest.

**Test.** `a_later_plan_deletes_an_earlier_ones_folder_only_once_nobody_uses_it`.
