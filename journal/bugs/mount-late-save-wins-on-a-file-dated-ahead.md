# A late save won on an old file that was dated ahead

**Found by** a model that tested the mount and had not written it.

**How it showed.** A file of format 11 had a time a day ahead. After the upgrade, a late rewrite replaced what another machine had saved since.

**Cause.** Such a row has only the time that a tool has set. A save was dated after the version that it replaced, so both saves got the same future time.

**Fix.** A save is dated by its last write. That time must only differ from the one before.

**Test.** `file::appends::tests`, in the mount's crate.
