# A large append never ended beside small ones

**Found by** a model that tested the mount and had not written it.

**How it showed.** `cat 40MiB >> file` took 0.5 s alone. While another machine appended ten lines a second, it had not ended after 30 s.

**Cause.** An append names the version that it follows, and after each lost race sends all its bytes again. Staging them once cannot help, since blocks are aligned to the file's start, and each rival's line shifts them.

**Fix.** After two lost races an append takes a turn: a lock of the lock service, under an inode that no file has. Every append first asks whether somebody has a turn, and waits. No byte depends on the turn, so an append that cannot ask goes on.

**Test.** `mount::appending::a_large_append_gets_its_turn_among_small_ones`.

**Cost.** One more read for each saved append. A mount that dies in its turn holds up the file's appenders for 15 s. A turn shows in the view `locks`, with process 0.
