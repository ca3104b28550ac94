# A `sendfile` ended inside a confirmed append

**Found by** a model that tested `e2210dd9`.

**How it showed.** A copy of a shared log ended in the middle of another machine's line, three seconds after that was saved.

**Cause.** The mount did not follow a file with unsaved appends. The read saved them, but Linux stopped at the size that it had counted before.

**Fix.** Twice a second, the mount looks at such a file too if it is open for reading, and saves its appends if another machine's have come first. At first it saved them in any case, which placed them earlier than two tests of locks expect. A copy within that half second is a true prefix, and may still end inside a line.

**Test.** `mount::ordering::a_readers_log_takes_in_its_neighbours_unsaved_appends`. It fails with the binary of `e2210dd9`.

**Cost.** Up to two saves a second for a shared log that is written and read on one machine.
