# id-refuses-an-equal-dict

A repeated Python call of one `id` is refused, and fails its job, if an equal `dict` has another order. Sort it.

**Who found it.** A model that tested the fixes of ids, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/id-refuses-an-equal-dict.py) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the two runs printed ['6\n', '']; the job is failed

**Likely cause.** The hash of a call sorts only sets. It came with the fix for ids.

**Not fixed.** No fix was tried.
