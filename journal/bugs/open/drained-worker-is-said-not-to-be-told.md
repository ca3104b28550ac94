# drained-worker-is-said-not-to-be-told

`CALL drain_worker` of a paused worker says that it cannot be told, but the worker leaves when it wakes.

**Who found it.** A model that tested the core.

**How it showed.** [Its script](../../../checks/known/stores/drained-worker-is-said-not-to-be-told.py) has the steps. The bug breaks Q19, M4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    exit 1, 'error: worker vm/0.ztav3 is lost, and cannot be told. If it comes back, drain it again; see the table workers'; the worker has left [{'state': 'left'}, {'state': 'lost'}]

**Likely cause.** The order is already saved, and waits in the worker's socket.

**Not fixed.** No fix was tried.
