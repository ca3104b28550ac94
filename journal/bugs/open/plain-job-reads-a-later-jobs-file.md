# plain-job-reads-a-later-jobs-file

A job without `--reuse` can read a file that a later job with `--reuse` has replaced meanwhile, and be done with those bytes. Give both jobs the flag.

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/plain-job-reads-a-later-jobs-file.py) has the steps. The bug breaks J85 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the first job exits with 0, and its result is '2'

**Likely cause.** Only programs of a job that reuses are checked for that.

**Not fixed.** The fix for two jobs that both reuse has left this case.
