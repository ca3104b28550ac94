# Full store refuses to cancel futures

**Found by** a model that tested `97928c34`.

**How it showed.** The stores are short of disk. `shutdown(cancel_futures=True)` raises "remove what is no longer needed", and 360 of 400 calls are still to run. 3 of 3.

**Cause,** as read at that commit. `os/protocol/src/procedures/scheduler.rs:184`: `Withdraw` has no `class`, and so is `Growth`, unlike `CancelTask`. So is `ReleaseValues` (`:193`), which only frees room (read only). Make both `Vital`.

**Not fixed.** No code was tried. `Withdraw` makes rows for ids that it does not know, so a full store cannot simply admit it. [The script](../../../checks/known/core/full-store-refuses-to-cancel-futures.py) shows it.
