# slow-disks-rerun-tasks

While every disk takes a second to sync, a leader's death makes programs run again.

**Who found it.** A model that tested clusters under faults.

**How it showed.** [Its script](../../../checks/known/slow-disks-rerun-tasks) has the steps. The bug breaks N5, J8 of [the promises](../../../checks/PROMISES.md). One run ended with:

    no worker was lost, and the program was started 2 times

**Likely cause.** The election then outlasts the 4.7 s for which a worker lets programs run without a renewal.

**Not fixed.** [Two changes have narrowed it, and five other ways were weighed](../slow-disks-rerun-tasks.md).
