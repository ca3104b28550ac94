# The counter of reruns fell

**How it showed.** During a `job retry` of 900 tasks, some of them long, `tablestack_task_reruns_total` fell 45 times in 15 s. Prometheus takes
a fall for a restart, and counts the whole total again. So Grafana's *run again* would show a storm of reruns that never were.

**Cause.** An attempt counts when it is leased, also into a reserve. If the worker returns it unstarted, the tables take it back, as they should. The metric followed them.

**Fix.** A store never reports less for a partition than it has before. The counter stands still until the returned tasks are leased again, and is then exact.

**Test.** `the_counter_of_reruns_does_not_fall_when_a_worker_returns_its_reserve` in `web/metrics.rs`.

**Cost.** If a job is cancelled before its returned tasks run, that store's counter stays ahead by their number, until later reruns make up for them.
