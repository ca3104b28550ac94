# hopeless-output-keeps-the-disks-full

With one holder far larger than the rest, a program whose output can never get its copies waits instead of failing, and keeps the small disks full. Cancel it.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/hopeless-output-keeps-the-disks-full.py) has the steps. The bug breaks D23, J23 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the job still waits after 75 s, and a put of 5 MiB exits with 1 error: the holders' disks are full; delete files, or add a holder

**Likely cause.** The cluster's room is taken as the sum of all disks divided by the copies, though a disk can hold only one copy.

**Not fixed.** No fix was tried.
