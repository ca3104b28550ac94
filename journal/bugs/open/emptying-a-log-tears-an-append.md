# emptying-a-log-tears-an-append

Emptying a log with `: > log` on a mount, while a program there appends, can leave half a line at its start.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/emptying-a-log-tears-an-append.py) has the steps. The bug breaks U17, U4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    8 of 40 logs have a torn line; lengths [751, 135, 423, 175, 39, 847, 39, 943]

**Likely cause.** Linux sends one `write` as two requests, and the truncation runs between them.

**Not fixed.** No fix was tried.
