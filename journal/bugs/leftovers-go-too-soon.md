# The last good copy could still be deleted

**How it showed.** By reading [the fix before](rebuild-deletes-last-good-copy.md) for any moment at which a copy is deleted, or `status` is content, while bytes are lacking. There were four:

1. A replica looked into only 256 failed reads at a time, and left the rest to the scrub, which can take hours. `status` was content meanwhile.
2. Leftovers were deleted while a voter was down, though that one may be the only one to know of damage on the others.
3. A store that could not open a segment, as for a lack of descriptors, denied having its bytes. They then counted as lost, and it deleted them.
4. A store that got its old disk back kept its leftovers for 30 s, however long the others took to ask again for what they had given up.

**Cause.** Each took a bound, a silence or a time for an answer.

**Fix.** A live extent that fails a read is on its replica's list at once. Leftovers stay until the partition has all its voters, and each is whole. An error that says nothing of the bytes is no denial.
A replica says within what time all that it has lost was denied, and a store keeps its leftovers unless that was since its own start.

The list is still not saved, and a restart opens no window: a replica is behind from its first status until it has read every extent again. That is all of its checkpoint's, and those of later entries that fail the check of the log.
The checksums in its rows are thus the durable record, and a saved list could only be staler.

**Test.** `gaps::status_waits_for_all_the_damage_that_a_sender_has_met_however_much_that_is`, `gaps::a_store_that_cannot_open_its_leftovers_for_a_while_does_not_deny_having_them`, and the unit tests in `store/src/damage/leftovers.rs`.
`gaps::a_restart_makes_no_replica_forget_what_it_lacks_even_for_a_moment` holds each store's own status to that rule, from its first answer on.

**Cost.** A moved replica's disk does not come back while one of its partition's voters is down, until that is back or replaced. A store's status has a new field. Damage that a fetch meets is mended within a second, and not a quarter of one.
