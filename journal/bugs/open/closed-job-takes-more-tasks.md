# closed-job-takes-more-tasks

While a store is slow, a Python job can still take another client's task after `close` has returned. The job waits for that task too.

**Who found it.** A model that tested the core.

**How it showed.** [Its script](../../../checks/known/stores/closed-job-takes-more-tasks.py) has the steps. The bug breaks P24 of [the promises](../../../checks/PROMISES.md). One run ended with:

    2 of 8 closed jobs took and ran a client's task

**Likely cause.** `close` returns once its order is in the outboxes, and waits for no partition.

**Not fixed.** No fix was tried.
