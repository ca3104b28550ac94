# The dashboard said "healthy" with a dead store, dead holders or no workers

**Who found it.** A model that used the dashboard in a browser, and had not written it. Another saw `lacks_copies` false beside `voters` = 2.

**How it showed.** The page was green 11 s after a store was killed, while `status` exited with 1.

**Cause.** `partitions.lacks_copies` counted an excused replica as a copy. The page never read the holders' condition, and did not compare jobs with workers.

**Fix.** `lacks_copies` is true while a replica is excused. The page names holders that are silent or dead, and says when a running job has no worker.

**Test.** `web::dashboard::a_store_that_stays_dead_keeps_the_page_degraded` and `dead_holders_and_a_lack_of_workers_are_told`.
