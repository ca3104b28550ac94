# Forked children got each other's results

**Who found it.** A model that tested the fix for the end of `with`, and had not written it.

**How it showed.** After `with`, forked children read large results that the parent had not read, and got other futures' bytes.

**Cause.** [The temporary file for such results](end-of-with-downloads-every-result.md) was read by `seek` and `read`, and the children share its position. No release had it.

**Fix.** It is read through a map.

**Test.** `test_interruptions.py::test_forked_children_read_their_own_results_after_the_job_has_gone`. It fails with the package from before the fix.
