# Tasks that were saved were missing from SQL

**How it showed.** `saved-tasks-missing-from-sql.py`: after `flush` had returned for 150 tasks, `tasks` and `jobs` showed 139.

**Cause.** A growing job's task is saved once it is in an outbox, and the views showed it only when it had reached its home. If the job was cancelled meanwhile, the home dropped it for good.

**Fix.** `tasks`, `jobs` and `dependencies` add what is in transit, as `messages` does, also if it travels in fragments. Such a task is `waiting` for `its partition`. A stopped job still gets the rows.

**Test.** `sql::instants::tasks_that_are_on_their_way_are_in_the_snapshot`, and `a_saved_task_gets_its_row_though_its_job_is_cancelled_while_it_is_on_its_way` among the kernel's scenarios.

**Cost.** A query that covers a growing job which is running or cancelled takes one or two more round trips, and needs all that job's partitions. A lookup that finds its task, and a query for running tasks, do not.
