# outrun-file-keeps-its-old-time

If a program writes a file on a mount, and saves another before it closes the first, `make` on another machine that has run in between misses the change for good. `touch` the file after closing it.

**Who found it.** The model that mended the mount, by reasoning. Another model wrote the script.

**How it showed.** [Its script](../../../checks/known/outrun-file-keeps-its-old-time) has the steps. `ddf19c2d` does the same. One run ended with:

    after the close and another make, the copy is old

**Cause.** Such a file keeps the time of its last write, which is earlier than that of what was built from its old version (`is_outrun` in the mount's `file/saving.rs`).

**Not fixed.** The time of the save would make a data file newer than an index that its writer has closed first. [The journal](../../mount-truncations-and-appends.md#the-time-of-a-late-close) has the options.
