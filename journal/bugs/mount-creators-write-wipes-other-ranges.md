# A file's creator wiped another machine's range

**Found by** a model that tested the mount and had not written it.

**How it showed.** A program made a file with `O_TRUNC`, and synced a part of its locked range. Its next write in that range cut off what another machine had saved.

**Cause.** A writer that had once emptied the file counted as rewriting it, until it changed a saved byte.

**Fix.** Once the truncation is saved, a write within a locked range is a patch.

**Test.** `mount::standing::a_creators_locked_write_keeps_other_ranges`.
