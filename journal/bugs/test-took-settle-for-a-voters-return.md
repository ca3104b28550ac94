# A test took `node settle` for a voter's return

**Who found it.** The model that merged the fixes, in the first run of all tests.

**How it showed.** `full_disks::a_voter_that_has_no_room_for_the_files_makes_a_majority_and_fetches_them_once_some_are_deleted` failed at its `node settle`.

**Cause.** `settle` now shares its test with `status`, and a store that has no room stays behind. The test only needed that store to vote again.

**Fix.** It waits until every partition has three voters. What it then demands is unchanged. No second model has checked this change.
