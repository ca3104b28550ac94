# A program that alone was signalled, and exited with 0, was done

**Found by** a model that read the journal.

**How it showed.** A program got SIGTERM a second before its worker did, handled it, and exited with 0. Its task was done with half of its output.

**Cause.** Linux does not tell the keeper that a program has had a signal, so it waits at most 0.25 s for its own.

**Closed without a fix.** The program said that it had succeeded, and a shell believes the same. To believe no exit around a signal would end draining.
So it is with a background writer whose failure its own shell has reaped: nobody else ever sees that exit code.
The tests in `programs::like_a_shell` run both cases as a task and in a shell.
