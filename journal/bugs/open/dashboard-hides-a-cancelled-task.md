# dashboard-hides-a-cancelled-task

The dashboard does not show which task was cancelled. Its job is failed, and the page says "No task has failed". Ask SQL for the tasks whose `state` is `cancelled`.

**Who found it.** A model that tested the dashboard in a browser.

**How it showed.** [Its script](../../../checks/known/sql/dashboard-hides-a-cancelled-task.py) has the steps. One run ended with:

    the page of the failed job does not name part/4711

**Likely cause.** The panel of failures reads only tasks in the state `failed`.

**Not fixed.** No fix was tried.
