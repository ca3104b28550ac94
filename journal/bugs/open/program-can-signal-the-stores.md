# program-can-signal-the-stores

Without `--run-as`, a program can signal, and so stop or kill, its worker and any store of the same user. Use `--run-as` for programs that you do not trust.

**Who found it.** A model that read the journal.

**How it showed.** [Its script](../../../checks/known/commands/program-can-signal-the-stores) has the steps. One run ended with:

    the program has signalled a store

**Likely cause.** A program runs as the worker's user, and shares its namespace of processes.

**Not fixed.** No fix was tried.
