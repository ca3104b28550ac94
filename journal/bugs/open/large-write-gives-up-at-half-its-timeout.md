# large-write-gives-up-at-half-its-timeout

In an outage, a large write can raise `Unavailable` after half its timeout, if an earlier write of the same client has timed out.

**Who found it.** A model that tested a recorded history.

**How it showed.** [Its script](../../../checks/known/clients/large-write-gives-up-at-half-its-timeout.py) has the steps. The bug breaks M6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    with a timeout of 30 s and 21 s of outage, the second write gave Unavailable after 17.0 s

**Likely cause.** Writes share one call of `OpenVolume`, and pass on its error once half of their own timeout has gone.

**Not fixed.** No fix was tried.
