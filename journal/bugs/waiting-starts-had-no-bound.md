# Tasks that waited for inputs on a partition that was down had no bound

**How it showed.** It had no script. Tasks whose inputs do not come [stop counting](foreign-inputs-overrun-memory.md) after three seconds, so 512 more of their job were parked each time, for as long as the outage lasted.

**Cause.** Only stuck commits were bounded. Each parked start has a row, and a question in the outbox. In a long outage those would reach the memory limit, at which no job starts anything.

**Fix.** A job with 65,536 [parked starts](../../crates/os/scheduler/src/tables/part.rs) on a partition starts no more there, until some have their inputs. `task explain` says that they wait for names.

**Test.** `outages::a_job_with_very_many_tasks_that_wait_for_inputs_starts_no_more_until_those_come`.

**Cost.** Parts have one more field in format 9. At that bound, the job's tasks that need nothing of the outage wait too.
