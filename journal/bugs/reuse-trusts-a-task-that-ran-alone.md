# `--reuse` trusted a task that had run alone

**Who found it.** A model that tested `--reuse`.

**How it showed.** A reader was run alone. Its writer was then edited to write elsewhere, and in the whole job the reader was done with the old file.

**Cause.** A program may have what it had from another job when it was last done. The run alone had made its own pipeline that other job.

**Fix.** The seal records that its task waited for nothing, or had an input only because a first task had read it. Such a run vouches for no input.
Deleting the rule was the alternative. Then every chained job that first ran without `--reuse` would need `--given`.

**Cost.** A first task that reads another job's output needs `--given` once it is made to wait for a task.

**It came back.** Several tasks of a pipeline ran as a job without `--reuse`, after their outputs were removed. That leaves the same rows as a chain of two jobs, so those that waited vouched for their inputs. A report was then made from the genome that its pipeline had given up.

**Second fix.** A program that must run gets nothing from its last run. Only a reused one keeps its inputs, since its seal shows that the same programs come before it. The hash of the input paths and the worker's second check of folders are deleted.
A chained job now needs `--given` when a waiting reader of the other job's file runs again.

| other option | why not |
| --- | --- |
| Pass a hash of the ancestors' ids along `after`, and vouch only if it is the same | It would spare those chains the flag. But it needs a second value beside every seal, in rows and messages. Not built |
| A reused program vouches for nothing either | An unchanged chain would fail, though nothing runs on the file |

**Left.** A seal does not cover `sim` tasks, or waits that `after` does not declare. If only those are put before such a piece, its programs are reused and keep their results, as `make` does.

**Test.** `chains::a_piece_of_a_pipeline_that_has_run_alone_vouches_for_no_input`, and the two tests after it.
