# An output that was a link could be saved as a mix of two versions, or empty

**How it showed.** A program left its output as a link to a shared file of 30 MiB, which another process replaced by `mv` now and then. The task was done, with 19 MiB of one version and 11 of the other. A link to `/proc/cpuinfo` became an empty file.

**Cause.** The keeper took an output's size once, and opened it by name for each block. That relied on the program's processes being gone, but a link can lead to a file of somebody else's.

**Fix.** The keeper notes each output's inode, size and time of writing, and compares them after each block. It also tries to read beyond the size. If either shows a difference, the attempt fails, and says why.
A write in place that leaves the size and the time as they were needed [another fix](linked-output-rewritten-in-place.md).

**Test.** `sandbox`: `an_output_is_not_read_from_two_versions`. `cli`: `an_output_that_tells_no_size_is_not_saved_empty`.

**Cost.** Two system calls more for each output, and one for each block. A linked file that is only touched, or replaced by an equal one, while it is saved fails the attempt too. So would a scratch file system whose inodes or times drift by themselves.
