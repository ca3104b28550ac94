# unchanged-mkdir-job-fails-under-reuse

Under `reuse=True`, an unchanged job fails if a function makes a folder only if it does not exist, and writes nothing there. Use `makedirs(exist_ok=True)`.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/unchanged-mkdir-job-fails-under-reuse.py) has the steps. `ddf19c2d` runs the job both times.

**Cause.** [A function may not see an earlier job's output](../function-lists-its-own-old-output.md), even by asking whether it exists, since it might then skip its work.

**Not fixed.** The worker cannot tell this function from one that skips. Its error should at least name `makedirs`.
