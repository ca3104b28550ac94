# One submitter could write what another's Slurm commands relied on

**Found by** a model that tested the release and had not written it.

**How it showed.** In three ways. Bob set the counter back, and Alice's `sbatch --wait` exited with 0 for a script that never ran. Bob took the name of an admin's queue, and so owned her jobs. And Bob's job named `slurm.x` showed her running job as COMPLETED.

**Cause.** The counter was an ordinary mailbox, a queue was any job that the caller could steer, and listings believed every record.

**Fix.** From format 13 the stores let the counter only rise, and nobody remove it. A queue is a job whose owner is the credential in its name. Where a listing asks for a number or shows the caller's user, a number of the caller's own queues hides every other record of it.

**Test.** `crates/cli/tests/cluster/slurm`: `strangers`.

**Cost.** A submitter can still list jobs of his own under any user's name, since that name is not checked anywhere.
