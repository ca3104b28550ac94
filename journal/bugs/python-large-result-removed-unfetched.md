# A large result that could not be fetched was removed with its job

**How it showed.** By reading, among the suspicions beside the scripts of `clients/`.

**Cause.** Before it removes a job, the executor fetches the large results that somebody can still ask for. It ignored every error there, so as not to
fail over one that cannot be unpickled.

**Fix.** It only fetches the bytes, and unpickles when asked. An error in fetching is raised, and the job stays.

**Test.** `python/tests/test_closing.py`: `a_job_is_kept_if_a_large_result_cannot_be_fetched`.

**Cost.** None.
