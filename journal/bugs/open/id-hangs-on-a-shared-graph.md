# id-hangs-on-a-shared-graph

Python's `submit` with an `id` takes exponential time if an argument refers to the same objects many times over.

**Who found it.** A model that tested the fixes of ids, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/id-hangs-on-a-shared-graph.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the program printed nothing in 30 s

**Likely cause.** The call is hashed without a memo. It came with the fix for ids.

**Not fixed.** No fix was tried.
