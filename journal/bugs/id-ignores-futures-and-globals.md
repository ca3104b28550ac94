# Calls that differed in a future or a global shared one result

**Who found it.** A model that tested tasks' results and had not written the code.

**How it showed.** `options(id="x").submit(str, second_future)` gave the result for the first future, and the job was done. So did a function whose global had changed.

**Cause.** The digest leaves out made-up ids and globals, which differ between runs of one script.

**Fix.** The digest has the globals that a function uses, and the members of a class that travels by value. A task with a made-up id counts by its *origin*: a digest of its call's bytes, and of the origins of the tasks that it uses.
The arguments name those tasks by position, and the ids that cloudpickle draws for classes are left out, so a script that is run again gives the same origins.
To walk every call as one with a chosen id is walked would have slowed each `submit`, and to walk it only on demand would have kept its arguments alive.

A first fix compared these only among the calls of one `Job` object or running task. That stays, to tell apart two futures of equal calls.

**Test.** `python/tests/test_ids.py`, from `a_call_with_another_future_is_different` on.

**Cost.** A call with a chosen id is walked with its globals. A script that is run again is refused if such a global differs, as a time or an unseeded generator does.
So it is if a task without an id feeds the call, and its pickle differs, as by the order of a set of strings. An id for that task mends it.
