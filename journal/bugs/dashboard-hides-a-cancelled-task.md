# A job's page hid the cancelled task that had failed it

**Found by** a model that tested the dashboard in a browser.

**How it showed.** After `task cancel`, the job was failed, and its page said "No task has failed".

**Cause.** The panel of failures read only tasks in the state `failed`.

**Fix.** It also lists each step's cancelled tasks, after the real failures. The front page's list stays one of failed tasks,
since one cancelled job would fill it.

**Test.** `web::dashboard::a_jobs_page_names_the_cancelled_task_that_failed_it`, which has the steps of the script that showed the bug.
