# A folder that could not be looked at passed for absent, and was deleted

**Found by** a model that went through every deletion in the store.

**How it showed.** By reading. `Path::exists` says no for any error. The switch to a restored backup then skipped a staged part, and deleted it. The upgrade from format 11 could skip an old log, and delete it at the next start.

**Cause.** An error was taken for absence. The same held for the removal mark and the list of revocations, so a store started without those guards.

**Fix.** Those places pass the error on, and the store stops with it.

**Test.** `staged_replicas_that_cannot_be_looked_at_for_a_while_are_not_deleted`, `revocations::a_store_keeps_its_list_readable_for_every_release_and_starts_with_no_guard_damaged`, `file_errors::no_error_in_an_upgrade_loses_anything`.
