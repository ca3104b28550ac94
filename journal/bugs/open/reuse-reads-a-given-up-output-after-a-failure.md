# reuse-reads-a-given-up-output-after-a-failure

Under `--reuse`, a task that failed in the first run can read an old file that its writer no longer makes. Delete such files.

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-reads-a-given-up-output-after-a-failure.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the run with --reuse exits with 0; /w/result holds 'old\n'

**Likely cause.** The earlier run is known only by the reader's own old outputs, and it has none.

**Not fixed.** The fix for readers that had succeeded has left this case.
