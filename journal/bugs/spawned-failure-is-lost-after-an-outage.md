# After an outage, `with` removed a failed job in silence

**Who found it.** A model that tested the Python client and had not written it.

**How it showed.** An outage outlasted the client's timeout while no future waited. A spawned task then raised, and `with` ended quietly with 3 of 4 files.

**Cause.** Failures without a future were noted by the thread that resolves futures, and the outage had ended that.

**Fix.** That second record is gone. If a job is not done, `with` reads its endings anew, and takes away those that the program was shown.

**Test.** `python/tests/test_job_endings.py`: `a_failure_after_an_outage_is_raised`.

**Cost.** A job that is not done has its endings read a second time.
