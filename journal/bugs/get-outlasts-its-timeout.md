# `fs get` took up to twenty times its timeout to give up

**Found by** a model that tested the core at `97928c34`.

**How it showed.** The stores stopped while a large file was read. With `--timeout 2` the command gave up after 32 to 42 s.

**Cause.** Sixteen blocks are in flight, and share one lookup of their places. When it failed, each of the others made its own in turn, with a fresh timeout.

**Fix.** Those that waited for a lookup give up with it.

**Test.** `blocks_that_wait_for_one_lookup_give_up_with_it`, on a paused clock.
