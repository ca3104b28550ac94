# `--reuse` kept a result whose input the same job then replaced

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A reader without `after` was reused, and its input was then replaced.

**Cause.** Nothing recorded that the job had read the old file.

**Fix.** The reader's commit notes its job on the file, and that job cannot replace it.

**Test.** `programs::reuse::remnants::a_job_does_not_replace_what_one_of_its_tasks_has_read`.

**Cost.** Some runs that were done now fail, and name the file.
