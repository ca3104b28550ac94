# A send that had given up could arrive after a later one

**Found by** a model that read the journal of `e2210dd9`.

**How it showed.** From reading: of two runs of `mail send`, the first could give up while its call lay with a paused store, and arrive second.

**Cause.** Only [the same client](send-overtakes-another-clients-step.md) could withdraw it.

**Fix.** [A call has a deadline](../calls-have-deadlines.md), from format 15. A sender that is killed has not waited that out, and is still not covered.

**Test.** The scenario `answers::a_send_that_comes_after_its_sender_has_given_up_does_not_arrive`. By reading, nothing else refuses its late send.
