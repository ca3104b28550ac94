# `node drain` exited with 0 while the node had the last copy

**Found by** a model that tested the holders and had not written it.

**How it showed.** A drain exited with 0 once its holders had been silent for 7 s. After the erasing that the runbook allows, 6 of 6 files were gone. A store's drain did the same with a small file's last good copy.

**Cause.** A plain drain had the rule of `--accept-data-loss`, and only a removal waited for the replicas' bytes.

**Fix.** A drain waits for all that a removal waits for. A first version left out the small files, since three tests drained a dead store with the last copy and expected 0. Those tests asserted the bug, and now demand a failure. A refused drain of several stores drains none. Bytes that holders fetch count as progress from format 13, so a slow link no longer ends the wait.

**Test.** `holders::neither_status_nor_settle_nor_a_drain_takes_silence_for_success`, `lost_bytes::drain_in_vain` and its three callers, `copies::a_drain_that_is_refused_drains_no_store`, `hasty_operator`.

**Cost, and what is left.** A store's drain also waits for any replica that is verifying its bytes.
