# `make` on another machine missed a change whose writer had saved another file first

**Found by** the model that mended the mount, by reasoning. Another model wrote a script.

**How it showed.** A program wrote a source, saved another file, and then closed the source. A `make` on another machine in between built from the old version, and never built again. `ddf19c2d` does the same.

**Cause.** Such a file kept the time of its last write, so that an index would stay newer than its data.

**Fix.** Every file is dated by its save, and a save first saves what its process wrote earlier. [The journal](../mount-truncations-and-appends.md#the-time-of-a-late-close) has the options and the price.

**Test.** `mount::standing::make_elsewhere_sees_a_change_whose_writer_saves_another_file_first`.
