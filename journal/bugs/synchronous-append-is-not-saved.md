# A synchronous append was not saved

**Found by** a model that tested `e2210dd9`.

**How it showed.** 20 writes with `O_APPEND` and `O_SYNC` returned, the mount was killed, and the cluster had none.

**Cause.** An appender's handle bypasses Linux's pages. On that path Linux sends no `fsync`, and only passes a flag, which the mount ignored.

**Fix.** A write with that flag is saved before it is answered. Linux cuts a long write into requests, so the mount reads the call's length in `/proc`, and saves after the last. Where it cannot, it saves each.

**Test.** `mount::ordering::a_synchronous_write_is_saved_when_it_returns` tries six ways to ask, at four sizes. It fails with the binary of `e2210dd9`. `a_long_synchronous_append_lands_in_one_piece` guards the rest.

**Cost.** Each such write takes a commit. `syncfs` still does nothing, since Linux does not pass it on; the manual now says so.
