# `task cancel` said "unavailable" after it had cancelled the task

**Who found it.** A model that tested the core, and had not written it.

**How it showed.** The stores went down while the command waited for the task to stop. Its error meant that nothing had changed.

**Cause.** The loop passed on the error of a later call as it was.

**Fix.** After the first answer, an error says that a part of the change was made.

**Test.** `programs::cancelling::a_cancellation_that_was_saved_before_an_outage_is_not_reported_as_no_change`.

**Cost.** None.
