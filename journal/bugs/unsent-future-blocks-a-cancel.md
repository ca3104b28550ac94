# One unsent future kept a full store from cancelling the others

**Found by** a model that tested [the fix for cancelling on full stores](full-store-refuses-to-cancel-futures.md).

**How it showed.** Under half the disk's reserve, a program had submitted 20 calls that the stores did not take. `shutdown(cancel_futures=True)` then raised, and none of 396 saved calls was cancelled.

**Cause.** `Withdraw` refused its whole batch for one id that it did not know.

**Fix.** It takes such ids until the job's part has 16,384 tasks that were mentioned and not added.

**Test.** `a_store_with_next_to_no_room_makes_only_so_many_rows_for_withdrawals`.
