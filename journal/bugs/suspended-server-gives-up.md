# A mailbox's server gave up after it was stopped

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Programs in `Mailbox.serve` were stopped for 35 s. Some raised `Unavailable` on waking.

**Cause.** That of [the stopped program](suspended-program-loses-its-results.md).

**Fix.** A request leaves out of its timeout any time by which one of its own timers is over a second late. That is in the driver, so it covers every command and every call.

**Test.** `test_interruptions.py::test_a_program_that_was_stopped_for_longer_than_its_timeout_goes_on`. It fails with the package and the binary from before the fix.
