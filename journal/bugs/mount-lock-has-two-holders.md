# Two processes of one mount held one exclusive lock

**How it showed.** By hand: after another machine had saved a file, a second process got an exclusive `flock` on it while the
first still had its own.

**Cause.** Linux kept the locks, by inode number, and another machine's version gets a new number so that no reader mixes their
pages.

**Fix.** The mount keeps `flock` and `fcntl` locks itself, by the file's identity. A wait can be interrupted, and a circle of
`fcntl` waits gives `EDEADLK`, as before.

**Test.** `mount::sharing::locks_hold_across_another_machines_save`.

**Cost.** Each lock is a request to the mount, and `/proc/locks` no longer lists them.
