# plain-job-starves-behind-tasks-with-memory

While tasks that state `memory_mb` fill the workers, another owner's tasks that state none get no slot. Give those a higher priority.

**Who found it.** A model that tested the scheduler.

**How it showed.** [Its script](../../../checks/known/tasks/plain-job-starves-behind-tasks-with-memory.py) has the steps. The bug breaks J41 of [the promises](../../../checks/PROMISES.md). One run ended with:

    after 81 s, 1 of the second owner's 6 tasks are done, and 312 more of the first owner's

**Likely cause.** A plain task makes no claim, so it never ages, and always yields to a rival that has waited.

**Not fixed.** No fix was tried.
