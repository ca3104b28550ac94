# id-ignores-futures-and-globals

A second Python call of one `id` that differs only in a future or a global gives the first call's result. Use another id.

**Who found it.** A model that tested the fixes of ids, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/id-ignores-futures-and-globals.py) has the steps. The bug breaks P3 of [the promises](../../../checks/PROMISES.md). One run ended with:

    results ['1', '1', '1', '1']; the job is done

**Likely cause.** The comparison of calls leaves out made-up ids and globals.

**Not fixed.** The fix for calls with different arguments has left this case.
