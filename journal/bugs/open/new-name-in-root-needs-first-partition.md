# new-name-in-root-needs-first-partition

While partition 1 is down, `/` cannot be listed, and no name directly in `/` can be made, moved or deleted. Make top-level directories beforehand.

**Who found it.** A model that tested clusters under faults.

**How it showed.** [Its script](../../../checks/known/new-name-in-root-needs-first-partition) has the steps. The bug breaks B14, C11 of [the promises](../../../checks/PROMISES.md). One run ended with:

    with partition [1] down, a new job that writes /new/f does not end

**Likely cause.** Only a name's home knows that the name does not exist, and the root's names are at home on partition 1.

**Not fixed.** [Reads no longer need that partition](../first-partition-down-hides-all-files.md). To spread the root would only move the outage.
