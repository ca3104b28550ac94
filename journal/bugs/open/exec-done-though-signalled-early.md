# exec-done-though-signalled-early

If a program gets SIGTERM over 0.25 s before its worker does, handles it and exits with 0, its task is done with what it had written. Have such a program exit with an error.

**Who found it.** A model that read the journal.

**How it showed.** [Its script](../../../checks/known/commands/exec-done-though-signalled-early) has the steps. The bug breaks J70, J27 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the task is done, and its output is 'first half'

**Likely cause.** Linux does not tell the keeper that a program has had a signal, so it waits a moment for its own.

**Not fixed.** No fix was tried. To believe no exit around a signal would end draining.
