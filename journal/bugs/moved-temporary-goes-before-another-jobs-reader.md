# A moved temporary output went before another job's reader

**Who found it.** A model that tested the core and had not written it.

**How it showed.** A job moved the directory of its temporary outputs, and 28 other jobs declared the new paths as inputs. The outputs were deleted, and all 28 readers failed.

**Cause.** The ticket knew only the path at which the output was written, and asked other jobs about that.

**Fix.** [The output's row has a mark](../temporary-outputs.md#a-mark-in-place-of-asking), and another job's read is refused at once. A moved output from before format 14 stays while any other job has a read pending.

**Test.** `temporary_marks::no_other_job_reads_it_wherever_it_has_moved` and `an_output_without_the_mark_stays_for_another_jobs_reader_after_the_raise`.
