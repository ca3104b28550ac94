# The earlier of two racing jobs read the later job's files

**Who found it.** A model that read the manual for caveats that hide a bug.

**How it showed.** A later job replaced an output of a job that still ran. The earlier job's next task read that, and the job was done with a mixture.

**Cause.** Nothing told a replaced output from an ordinary input.

**Fix.** An output records the latest job whose output it has replaced. A program of that job or an earlier one fails if it reads it, as a file or in a folder.
The writer's job alone would not do, since an earlier job rightly reuses what an equal later one has made first.

**Test.** `programs::reuse::remnants::a_job_does_not_read_what_a_later_job_has_put_in_the_place_of_its_output`.

**Cost.** It needs format 13, and covers programs of jobs that reuse. Other tasks read whatever is there, as they always do.
