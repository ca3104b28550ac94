# removing-a-mailbox-refuses-anothers-step

The first step of an unused mailbox gets `MailboxChanged` if another mailbox of its partition is removed meanwhile. Repeat the step, as `serve` does.

**Who found it.** A model that tested a recorded history.

**How it showed.** [Its script](../../../checks/known/clients/removing-a-mailbox-refuses-anothers-step.py) has the steps. The bug breaks M2 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the only step of the mailbox was refused: mailbox account has changed since it was read; receive again

**Likely cause.** All unused mailboxes of a partition share one version, which every removal raises.

**Not fixed.** No fix was tried.
