# `--reuse` refused a folder that the job itself had emptied

**Who found it.** A model that tested `--reuse`.

**How it showed.** A task wrote `/work/tmp/a`, its reader deleted that, and a last task had `/work` as an input. Under `--reuse`, the unchanged job failed, and called `/work/tmp` an earlier job's leftover.

**Cause.** The folder's row named the job that first made it, so it looked like a dropped task's empty folder. Format 13 did not look at empty folders.

**Fix.** In a job that reuses, a task that deletes or moves an output of its own job becomes the writer of its directory, if an earlier job's task made that.
Overlooking empty folders, or counting the removal of old outputs too, would show a task a dropped sample's folder. Recording every writer would make each commit read its directory's row.

**Cost.** Such a commit reads the directory's row. The first of each job changes it.

**Test.** `chains::a_folder_that_the_job_itself_empties_is_no_remnant`.
