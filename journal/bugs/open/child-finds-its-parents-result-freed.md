# child-finds-its-parents-result-freed

A spawned task that takes its parent's large result, by `TaskId(current_task().id)`, fails if your program has read that result and dropped its future. Keep the future, or name the job.

**Who found it.** A model that tested [freed results](../../python-values.md#freeing-results), and had not written them.

**How it showed.** [Its script](../../../checks/known/python/child-finds-its-parents-result-freed.py) has the steps. One run ended with:

    the child raised Error('the result has been freed, since it was used and its future was dropped; ...')

**Cause.** The executor knows only the takers that it has submitted. An id that a task reads pins nothing.

**Not fixed.** No fix was tried. The child may be on another partition, and the stores count no takers. The failure is loud, and a parent can pass the value itself.
