# `: > log` garbled a log that was in use

**Found by** a model that tested the mount and had not written it.

**How it showed.** A program appended numbered lines while a shell emptied the log. 39 of 40 saved logs had NUL bytes and lines out of order, though every call succeeded.

**Cause.** Linux takes no lock on the inode for an `open` with `O_TRUNC`, so appends still carried the old size. The mount took an append whose offset was not the end for a write with `RWF_NOAPPEND`. That guess came from [an earlier fix](mount-tears-appends-from-a-map.md).

**Fix.** `O_APPEND` wins over the offset. A write goes to its offset only if `/proc` shows its thread in `pwritev2` with `RWF_NOAPPEND`.

**Test.** `mount::appending::a_log_that_is_emptied_while_in_use_stays_in_order`.
