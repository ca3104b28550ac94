# The next program found the scratch disk full

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A worker had one slot, and room for one of an array's programs. A third of them failed with "No space left on device".

**Cause.** A program with small outputs left its slot at once, whatever else its folder held.

**Fix.** The keeper tells the disk's free room before and after the program. If half of the most that was ever free has gone, or the program has taken a quarter of what is left, the attempt keeps its slots until its folder has gone. Having the next program wait would need the pool to follow every keeper's clearing; the slot already is that wait.

**Test.** `programs::scratch::a_program_waits_until_the_last_ones_files_have_left_a_small_disk`, which fails with the binary from before the fix.

**Cost.** On such a disk, saving and clearing no longer overlap with the next program. Without `disk_mb` it remains an estimate.
