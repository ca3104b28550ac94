# copied-credential-not-hidden

A credential that you copy beside a worker's can be read by the programs that already run. Use `credentials issue`, or copy it elsewhere.

**Who found it.** A model that read the manual.

**How it showed.** [Its script](../../../checks/known/commands/copied-credential-not-hidden) has the steps. The bug breaks S8, S29 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the program has read 1647 bytes of the admin's credential

**Likely cause.** Credentials are hidden file by file, when a program starts.

**Not fixed.** No fix was built, for this reason. A copy begins as an empty file, like any other, and a program that opens it then keeps it whatever is mounted later.
So only a guard that hides every new file of that folder can hold. But the folder may be a user's home or project, where programs must see new files, and
[Landlock's guard shows what comes of hiding them](../landlock-job-cannot-read-its-own-files.md). `--run-as` has no such hole.
