# reuse-merges-a-dropped-part-in-a-subfolder

Under `--reuse`, a function that merges `/parts/*/out` takes in the part of a task that was dropped from the job. Delete dropped tasks' outputs.

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-merges-a-dropped-part-in-a-subfolder.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    without part 3 the job is done, and the merge gives '123'

**Likely cause.** Old outputs are looked for within one listing at a time.

**Not fixed.** The fix for parts in one folder has left this case.
