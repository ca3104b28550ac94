# A failed `truncate` turned a log's lines into zeros

**Found by** a model that tested the mount and had not written it.

**How it showed.** `truncate(path, 0)` failed in an outage. The logger's next line succeeded, and all older lines became NUL bytes.

**Cause.** The draft stayed cut while Linux kept the old size, and the next append went to that offset.

**Fix.** A truncation by path is tried on a draft of its own, which is dropped if the save fails.

**Test.** `mount::appending::a_failed_truncation_leaves_a_log_as_it_was`.
