# A mount's truncation could take effect after it had timed out

**Found by** a model that tightened the fault trials' check of [truncations](../mount-truncations-and-appends.md), by reading.

**How it showed.** With `--timeout 2` and all stores paused, `ftruncate` failed with `EIO`. Once the stores ran again they read the request, and emptied the file. A slower request could have wiped an append that was confirmed meanwhile.

**Cause.** A truncation names no version, so only its deadline stops it. That was 4 s, and doubled with each try, whatever the mount's timeout was.

**Fix.** No deadline is longer than the timeout.

**Test.** `mount::appending::a_log_is_not_emptied_after_its_truncation_has_timed_out`, which fails without the fix.
