# restore-ends-a-waiting-receiver

A receiver that waits on a cluster during its restore can fail with "the mailbox is on another partition". Start clients after the restore.

**Who found it.** A model that tested the operator's tools.

**How it showed.** [Its script](../../../checks/known/operations/restore-ends-a-waiting-receiver.py) has the steps. The bug breaks M10, C17 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the receiver got ValueError('the mailbox is on another partition')

**Likely cause.** The client keeps the mailbox's home, which the restore changes if the two clusters spread names over different numbers of partitions.

**Not fixed.** No fix was tried.
