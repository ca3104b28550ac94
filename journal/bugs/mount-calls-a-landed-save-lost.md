# A save that had landed was called lost

**Found by** a model that tested the mount and had not written it.

**How it showed.** A mount that was cut off logged that a file's changes were lost, though they were saved.

**Cause.** After it had found its unanswered save in the cluster, the mount saved once more, and that failed for the expired lock.

**Fix.** If the draft has not changed since the save that has landed, nothing more is sent.

**Test.** `mount::standing::a_save_that_landed_before_its_lock_expired_is_not_called_lost`.
