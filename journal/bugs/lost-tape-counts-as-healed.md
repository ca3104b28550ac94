# A store without its blob logs passed for healed

**How it showed.** `lost-tape-counts-as-healed`: three stores in turn started without their blob logs, each after `status` was content, and both files were lost.

**Cause.** A start checked only the blob log after the checkpoint.

**Fix.** It had been mended already: [every start verifies the whole blob log](../refill.md). That also did away with the marker for an unfinished refill, whose write a full disk could fail.

**Test.** `recovery::blob_logs_and_volumes_that_are_older_than_their_checkpoint_are_refilled_before_status_is_content`.

**Cost.** One read of the blob logs after each start.
