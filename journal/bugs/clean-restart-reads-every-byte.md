# A clean restart reads every byte

**Still open**, as the known issue `clean-restart-reads-every-byte`.

**How it showed.** A store with 600 MiB of files was stopped by SIGTERM and started again. It had read all 600 MiB when `status` first exited with 0.

**Cause.** A store cannot tell that its disk is an old or partial copy, so [every start verifies the bytes](../refill.md). A holder does that at up to 256 MiB a second, and serves meanwhile.
A rolling restart waits for `status`, and so for each holder in turn.

**Why it is not mended.** If `status` did not wait, an operator could replace the next disk while this one still lacked bytes, and so lose their last copy.
A mark of a clean stop would not do either, since a copy of the folder has the mark too.
