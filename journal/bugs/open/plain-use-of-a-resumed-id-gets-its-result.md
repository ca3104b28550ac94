# plain-use-of-a-resumed-id-gets-its-result

After an executor with `resume=True` has used an id, a different call under it without `resume=True` can get the first call's result, in a job that is done. That happens to a `spawn`, to the executor that began the job, and in a race.

**Who found it.** A model that tested the Python package.

**How it showed.** [Its script](../../../checks/known/python/plain-use-of-a-resumed-id-gets-its-result.py) has the steps. The bug breaks P3 of [the promises](../../../checks/PROMISES.md). In a race of two attached programs, it hit 73 of 150 ids.

**Cause.** A call that resumes has [no signature](../../ids-and-resuming.md), so `add_named` records no identity for it. A later call's signature then has nothing to differ from.

**Not fixed.** The store could record a fixed identity for an unsigned task with a chosen id, from format 14 on. That was not tried. A fixed signature in the package would not do: the stores would refuse a call that resumes a signed one.
