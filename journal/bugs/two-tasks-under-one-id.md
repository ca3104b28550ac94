# A different task under a used id got the first task's result

**Who found it.** A model that read the manual for caveats that hide a bug. A model that tested the core then saw the second task run in place of the first, with one store paused.

**How it showed.** `options(id="x").submit(str, 2)` gave `"1"`, the result of an earlier call.

**Cause.** A home took any second task of an id for a repeat. Two batches can reach it by different streams, so either could be the first.

**Fix.** A task with a chosen id has an identity. A program that adds two different ones gets a `ValueError`, and sends only the first. For other programs and for spawns, the home keeps the identity: the second task's future raises, and the job gets a failed task that says why.
The pickle's hash would not do as the identity: equal calls differ in the order of sets and the ids of classes, so a script that resumes would be refused. To end the job as invalid would stop a night's work for one slip.

**Test.** `python/tests/test_ids.py`.

**Cost.** A call with a chosen id is pickled twice. Between programs it needs format 13. A function's globals and a task's `after` are no part of the identity. A task that takes the second's future as an argument still gets the first's value, in a job that fails.
