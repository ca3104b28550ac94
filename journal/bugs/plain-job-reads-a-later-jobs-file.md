# A job without `--reuse` read a later job's file

**Who found it.** A model that tested the fixes of reuse, and had not written them.

**How it showed.** A first run was still going when an edited one with `--reuse` replaced its output. The first was done with the later job's bytes.

**Cause.** [The check](reuse-race-mixes-jobs.md) was only in the commits of jobs that reuse.

**Fix.** Any program fails at its start if an input, or something in an input folder, has replaced an output of its job. Walks do not pass such a file, so the reader's partition sees its row.
The commit's check was not extended, since it would borrow the row of every input of every program. Its wider rule would also fail an old executor that reads what two later jobs have made.

**Left.** A file records only the last job that it displaced. After a second replacement, a job without the flag reads it. That is [a lead](../open-leads.md).

**Test.** `programs::reuse::remnants::nor_does_a_job_without_the_flag`.

**Cost.** A reader on another partition borrows the row of a replaced output, where it used to walk.
