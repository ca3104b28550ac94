# A passing read error cut off the log

**Found by** a model that tested the log and had not written it.

**How it showed.** Reads of the newest log file failed for a moment during a sole store's start. None of 200 acknowledged messages was left, and `status` exited with 0.

**Cause.** The batches were parsed from a read with zeros for the bad pages. A second read, which succeeded, decided whether those hid the end.

**Fix.** The pages that failed in the parsed read decide.

**Test.** `file_errors::a_log_that_cannot_be_read_for_a_moment_is_not_cut_off`.
