# folder-readers-hold-slots-in-an-outage

If the partition of an input folder goes down while its readers run, they keep their slots for the whole outage.

**Who found it.** A model that tested the scheduler.

**How it showed.** [Its script](../../../checks/known/tasks/folder-readers-hold-slots-in-an-outage.py) has the steps. The bug breaks J26, B14 of [the promises](../../../checks/PROMISES.md). One run ended with:

    during the outage another job got no slot in 50 s; after it, the readers' jobs exit with [0, 0]

**Likely cause.** The worker lists the folder again before it reports, and tries without end while it holds the slots.

**Not fixed.** No fix was tried.
