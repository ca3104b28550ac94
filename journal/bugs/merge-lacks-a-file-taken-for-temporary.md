# A job missed that a later one had taken its output

**Found by** a model that tested [the first fix](deletion-hides-a-replacement.md), as `merge-lacks-a-file-taken-for-temporary` and `middle-job-hides-a-replacement`.

**How it showed.** Two runs of a pipeline overlapped. The later deleted the parts as temporary, and the earlier one merged a folder that lacked them. A reader also got the bytes of a job whose number lay between its own and the taker's.

**Cause.** The check looked only at files that were there, and only at those of the taker and of later jobs.

**Fix.** A loser fails on any later job's output. The job that first had the output also fails if it lists any folder, or finds any name missing.

**Test.** `test_a_job_that_has_lost_an_output_to_a_takeover_reads_no_other_state`.

A job that had the output after the first and before the taker needed [another fix](middle-reuser-lists-a-folder-after-a-takeover.md).
