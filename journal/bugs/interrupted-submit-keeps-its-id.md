# An interrupted `submit` gave its result to the next call of its id

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Ctrl-C interrupted a loop of calls with ids, and the user went on from that id with another argument. A few times in a hundred, the new call got the old one's result.

**Cause.** Any exception made the executor forget the id, though the task might be queued. The second call had the same signature, so the stores took it for a repeat.

**Fix.** The compiled part notes the id in the step that queues the task, which no signal's handler can divide. The id is forgotten only if it was not queued. Keeping it always would have refused an id that no task has, and left `future(id)` waiting for ever.

**Test.** `test_interruptions.py::test_an_interrupted_submit_has_used_its_id_only_if_it_has_queued_its_task`. It fails with the package and the binary from before the fix.
