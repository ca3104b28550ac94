# reuse-stops-at-a-functions-temporary-folder

Under `reuse=True`, a function cannot replace the temporary folder that it made in a failed job. Remove the folder first.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-stops-at-a-functions-temporary-folder.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the mended job is failed: task write-wL7l9ZgW//0 failed: /parts: is a temporary output of job number 1, …

**Cause.** A function writes into the folder that it finds, and only a program's output folder is replaced whole.

**Not fixed.** No fix was built. The worker knows a function's `temporary` paths before it runs, and could delete an earlier job's temporary folder in the same commit.
It would also have to hide that folder from the function's listings, and record the replacement for the earlier job, whose readers may still be retried. Without both, this error would become a wrong answer.
