# copied-credential-not-hidden

A credential that you copy beside a worker's can be read by the programs that already run. Use `credentials issue`, or copy it elsewhere.

**Who found it.** A model that read the manual.

**How it showed.** [Its script](../../../checks/known/commands/copied-credential-not-hidden) has the steps. The bug breaks S8, S29 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the program has read 1647 bytes of the admin's credential

**Likely cause.** Credentials are hidden file by file, when a program starts.

**Not fixed.** No fix was tried.
