# A temporary output went before a reader on another partition

**Who found it.** A model that tested the core and had not written it.

**How it showed.** On 32 partitions, a Python job's temporary outputs were deleted though running jobs had declared them as inputs. 14 of 28 readers failed.

**Cause.** An output's ticket asked other jobs only on its own job's partitions, of which a Python job has at most 16.

**Fix.** Each lap also passes the other partitions that are up. They note other jobs' reads, and never hold a ticket. An output whose directory has moved is [still open](moved-temporary-goes-before-another-jobs-reader.md).

**Test.** `test_a_temporary_file_stays_for_a_reader_outside_its_jobs_partitions`.

**Cost.** It needs format 13. A lap takes one more message for each other partition and batch of tickets. If such a partition goes down just then, the job's end waits for it. One that is known to be down is not asked, so a reader there can still fail.
