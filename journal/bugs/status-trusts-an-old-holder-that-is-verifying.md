# During an upgrade, `status` trusted a holder of 0.2 that was still verifying

**Who found it.** A model that tested the upgrade and had not written it.

**How it showed.** A holder of 0.2 restarted with a rotten copy. While it read its disk back, the new `status` and `node settle` exited with 0, and 0.2's `status` said that it was verifying.

**Cause.** The roll call's answers replaced the holders that the alerts and the stores had reported as verifying. 0.2 does not know the roll call and denies it at once, which passes for the answer of a holder that has checked.

**Fix.** Before format 13, the roll call only adds to those names.

**Test.** `a_holder_that_reports_verifying_is_cleared_by_its_answer_only_from_format_13_on` in `crates/cli/src/survey/roll_call.rs`. On real processes it takes two builds, so only the tester's script showed it there.

**Cost.** Before format 13, `status` waits for a holder's next report after it has checked. A holder of 0.2 is known to be verifying only once it has reported that, as in 0.2.
