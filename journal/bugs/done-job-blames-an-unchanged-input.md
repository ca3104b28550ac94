# A done job's name blamed an unchanged input

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** After a run with `--reuse` that wrote nothing, repeating the first job's name said that an input had changed.

**Cause.** A file counted as the job's own only if no later job had reused it.

**Fix.** It goes by the job that wrote the file.

**Test.** `submitting::an_input_that_a_later_job_has_only_reused_has_not_changed`, which has the steps of the first report.
