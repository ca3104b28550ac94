# Full store refuses to cancel futures

**Found by** a model that tested `97928c34`.

**How it showed.** The stores are short of disk. `shutdown(cancel_futures=True)` raises "remove what is no longer needed", and 360 of 400 calls are still to run. 3 of 3.

**Cause,** as read at that commit. `os/protocol/src/procedures/scheduler.rs:184`: `Withdraw` has no `class`, and so is `Growth`, unlike `CancelTask`. So is `ReleaseValues` (`:193`), which only frees room (read only). Make both `Vital`.

**Fix.** Both are vital. `Withdraw` makes rows for an id that it does not know, since that task may be on its way. So from format 15, once a store has next to no room, a job's part keeps only about 16,000 such rows.

**Tests.** `a_full_store_takes_only_what_leaves_it_no_fuller` and `a_store_with_next_to_no_room_makes_only_so_many_rows_for_withdrawals`.
