# A status line overtook a save that was put off

**Found by** a model that tested the mount and had not written it.

**How it showed.** After an outage, other machines saw `done` in a status file while the output was still empty.

**Cause.** A lookup and an unlock saved drafts without waiting for the backlog.

**Fix.** They save through `Volume::save`, which waits for the backlogs of the draft's authors.

**Test.** `mount::ordering::a_status_line_waits_for_a_save_that_is_put_off`.
