# attached-handle-cancels-a-restored-job

A Python program that attached to a job before a restore into that cluster can cancel the restored job of the same number. End all clients before a restore.

**Who found it.** A model that tested the fixes of restores, and had not written them.

**How it showed.** [Its script](../../../checks/known/operations/attached-handle-cancels-a-restored-job.py) has the steps. The bug breaks C32, C62 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the restored job is cancelled

**Likely cause.** A restore shuts out only the clients that have written, and jobs' numbers are issued again.

**Not fixed.** [A fix](../new-clusters-clients-outlive-a-restore.md) has covered the clients that wrote, and left this.
