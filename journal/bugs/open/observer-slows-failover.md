# observer-slows-failover

While all stores are very short of CPU time, an observer that floods them with lookups makes a failover take over 8 s. Give the stores cores of their own, or revoke the observer's credential.

**Who found it.** A model that tested roles under faults.

**How it showed.** [Its script](../../../checks/known/observer-slows-failover.py) has the steps. The bug breaks C2 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after the death of a leader, 4 sends took 13.0 s, and 3 of them succeeded

**Likely cause.** The lookups compete with the election for the little CPU time that there is.

**Not fixed.** See [the earlier entry](../observer-slows-failover.md).
