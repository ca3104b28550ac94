# A job read what a later job's function had replaced

**Who found it.** A model that tested `--reuse`.

**How it showed.** A function of a later job with `reuse=True` replaced a running job's output. The running job's reader was done with the later bytes.

**Cause.** Only a program's seal recorded whose output it had displaced.

**Fix.** The commit of a job that reuses records the first and the latest displaced job on every file that it writes or renames over an earlier job's output. [The checks of programs' outputs](plain-job-reads-a-later-jobs-file.md) read both kinds of mark.
A file that is deleted and then written anew has replaced nothing, and bears no record. Such a record would have to outlive its name, and `make` reads the new file too: `chains::a_file_that_is_deleted_and_written_anew_is_read_by_a_running_job_as_by_make`.

**Test.** `test_a_job_does_not_read_what_a_later_jobs_function_has_replaced`.
