# A program that was stopped lost its results

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A program that waited for futures was stopped for 33 s, as by Ctrl-Z. Every future then raised `Unavailable`, and `with` removed the job.

**Cause.** The time in which the client stood still counted as the store's silence.

**Fix.** A request leaves out of its timeout any time by which one of its own timers is over a second late. That is in the driver, so it covers every command and every call.

**Test.** `test_interruptions.py::test_a_program_that_was_stopped_for_longer_than_its_timeout_goes_on`. It fails with the package and the binary from before the fix.
