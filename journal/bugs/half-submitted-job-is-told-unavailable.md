# A job that was half submitted was told that nothing had changed

**Who found it.** A model that tested the core.

**How it showed.** `submit_file` met an outage in mid-file, and raised `Unavailable`. The saved tasks wrote 256 files.

**Cause.** The error of the last call was passed on as that of the whole submission.

**Fix.** Once the job is open, an outage raises `OutcomeUnknown`.

**Test.** `test_faults.py`: `a_file_that_an_outage_has_cut_short_is_not_said_to_have_changed_nothing`.
