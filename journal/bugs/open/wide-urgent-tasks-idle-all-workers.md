# wide-urgent-tasks-idle-all-workers

While tasks that fit no worker wait at four or more priorities, other jobs' tasks can all but stop beside idle slots. Cancel the wide job, or start a worker that fits it.

**Who found it.** A model that tested the scheduler.

**How it showed.** [Its script](../../../checks/known/tasks/wide-urgent-tasks-idle-all-workers.py) has the steps. The bug breaks J16, J79, J33 of [the promises](../../../checks/PROMISES.md). One run ended with:

    138 of 400 plain tasks were done within 30 s, with 0 of 16 slots busy at the end; once the wide job was cancelled, 400

**Likely cause.** A partition's fourth want has its own priority, but the width of all lower ones. So each partition takes the others' plain tasks for urgent, and passes idle workers on.

**Not fixed.** No fix was tried.
