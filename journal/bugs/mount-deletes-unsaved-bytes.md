# The mount deleted unsaved bytes

**Found by** a model that tested the mount and had not written it.

**How it showed.** Stopped by a second signal, the mount deleted the file that its log had named as the only copy. It also kept no more than 100 refused saves.

**Cause.** The copy was a temporary file, and only one of the ways out disarmed it.

**Fix.** Only a successful save removes a copy. A mount that is stopped names the bytes of every unsaved draft. There is no cap.

**Test.** `mount::standing`: `a_mount_that_is_stopped_keeps_all_unsaved_bytes` and `the_bytes_of_every_refused_save_are_kept`.
