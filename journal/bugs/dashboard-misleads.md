# The dashboard hid tainted files, and other faults of its panels

**Found by** a model that tested `e2210dd9`.

**How it showed.** In Chromium, a file's lineage stopped after three tasks and 200 rows, and its links led to whatever had the old path. Restarted workers counted several times. Long ids pushed the stragglers' times out of view. The last day was never marked stale, a frozen job's page gave no reason for 30 s, and the search minded case.

**Cause.** The page followed paths and not versions, and took each name of a worker for a worker.

**Fix.** It walks from the version, to any depth, in pages. A second query finds today's paths, and a version that is gone can be clicked too. The workers' query keeps the latest name of each.

**Test.** In `web::dashboard`: `a_files_lineage_follows_versions_to_the_files_of_today`, `a_restarted_worker_counts_once_and_long_ids_leave_their_figures_in_view`, and new steps in the older ones. They were not run on the old page.

**Cost.** To click a file that has a lineage takes a pass over `files`.
