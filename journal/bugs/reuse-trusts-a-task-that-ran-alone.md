# `--reuse` trusted a task that had run alone

**Who found it.** A model that tested `--reuse`.

**How it showed.** A reader was run alone. Its writer was then edited to write elsewhere, and in the whole job the reader was done with the old file.

**Cause.** A program may have what it had from another job when it was last done. The run alone had made its own pipeline that other job.

**Fix.** The seal records that its task waited for nothing, or had an input only because a first task had read it. Such a run vouches for no input.
Deleting the rule was the alternative. Then every chained job that first ran without `--reuse` would need `--given`.

**Cost.** A first task that reads another job's output needs `--given` once it is made to wait for a task.

**Left.** Several tasks of a pipeline that run as a job without `--reuse`, after their outputs were removed, leave the rows of a chain. Those that wait then vouch for their inputs.

**Test.** `chains::a_piece_of_a_pipeline_that_has_run_alone_vouches_for_no_input`.
