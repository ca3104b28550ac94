# A retry told waiting futures that their task had never existed

**Who found it.** A model that tested the client and had not written it. Only the bug's name reached the fixer, who built the cases below from that.

**How it showed.** If a job was retried between its end and the reading of its last endings, the futures raised `NotFound`.

**Cause.** A retry takes the endings back, and the thread took the lack of one for the lack of the task.

**Fix.** It gives up on a future only after a reading before and after which the job had the same time of ending. Otherwise it follows the job again.

**Test.** `python/tests/test_job_endings.py`: `a_future_outlasts_a_retry_that_comes_before_its_ending_is_read`. A stand-in for the first follower forces the order.

**Cost.** A future for an id that no task has costs two more readings of the endings.
