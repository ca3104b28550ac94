# equal-future-fails-a-shared-id

A script that is run again fails its job with "different task", if a call with an `id` takes a future whose function has a set literal or takes a pydantic model. Give that future's task an `id` too.

**Who found it.** A model that tested the fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/python/equal-future-fails-a-shared-id.py) has the steps.

**Cause.** A future without an id is known by its pickle, in which a set's order differs between processes.

**Not fixed.** No fix was tried. To describe every call as `identity.py` does would slow all calls without ids.
