# fifth-death-delays-tasks

Tasks that have each lost five workers start one at a time in each worker process, so they may not all start within 10 s. Start more worker processes.

**Who found it.** A model that tested tasks under faults.

**How it showed.** [Its script](../../../checks/known/fifth-death-delays-tasks) has the steps. The bug breaks B6 of [the promises](../../../checks/PROMISES.md). One run ended with:

    20 s after kill 5, 2 of 16 tasks have been started again, on a worker with 16 slots

**Likely cause.** Such tasks run alone, so that a sixth death is blamed on the right one.

**Not fixed.** [A fix has moved it from the third death to the fifth](../suspects-run-one-at-a-time.md). With one process, no rule can both start them all and spare the sound ones.
