# A linked output that was rewritten in place was saved as a mix of two versions

**How it showed.** A program left its output as a link to a shared file, which another process kept rewriting through a memory map. The task was done, with an output that the file had never held.

**Cause.** [The earlier fix](linked-output-mixes-two-versions.md) went by the file's size and time. A write to a mapped page that is dirty already moves neither, and a writer can set the time back.

**Fix.** If an output is outside the program's folder, or has a second name, the keeper notes each block's checksum. Before it hands over the last block it reads them all again, and the attempt fails if one differs.

**Test.** `sandbox`: `a_write_in_place_that_leaves_size_and_time_alone_is_noticed`.

**Cost.** Such an output is read twice from its disk. Every output's path is resolved once.
