# `node remove` gave up the last good copy without a word

**How it showed.** In an attack on [the fix before](rebuild-deletes-last-good-copy.md): a file was damaged on two replicas while the third store was down. `node remove` of that store succeeded, and the file was lost.

**Cause.** The command looked only at the map. The replicas knew what they lacked, but nobody asks a removed store.

**Fix.** Before its last step it waits until no replica is verifying or fetching bytes. If some stay missing, it fails and says why. `--accept-data-loss` goes on all the same.

**Test.** `lost_bytes::a_store_that_may_have_the_last_good_copy_is_removed_only_once_that_is_saved_or_given_up`.

**Cost.** A removal also waits for the refill of any store that has just started. The check is the command's, so a program that calls `SetStoreState` itself does not have it.
