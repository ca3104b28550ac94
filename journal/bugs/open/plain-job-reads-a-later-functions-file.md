# plain-job-reads-a-later-functions-file

If a function of a later job with `reuse=True` replaces a running job's output, the running job reads the new file. A program's replacement makes it fail. Let a job end before another writes to its paths.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/plain-job-reads-a-later-functions-file.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the first job's reader is done, with b'third'

**Cause.** Only a program's seal records whose output it has displaced, so `Node::has_replaced_output_of` is false for a function's file. One replacement is enough.

**Not fixed.** Every replaced file would have to record the displaced jobs. That needs new fields.
