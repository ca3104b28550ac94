# A job was done before its messages were in their mailboxes

**Who found it.** A model that tested the Python package.

**How it showed.** A reader that emptied a mailbox as soon as the job was done missed some messages. One run ended with:

    job 1 was done, and a mailbox had 29295 of its 30000 messages

**Cause.** A task's messages travel on a stream to their mailbox's partition, and the report that ends the job on another.

**Fix.** A job's part notes the batch before which its mail lies, for each receiving partition. It does not report that all its tasks have ended until those batches are confirmed. A stopped job does not wait. This waits for format 13.

**Test.** `mail::a_job_is_done_only_once_its_messages_are_in_their_mailboxes` and `a_job_whose_mail_is_stuck_can_be_cancelled`, in the kernel's scenarios.

**Cost, and what is left.** A job that sends to mailboxes ends a few ticks later, and not while a receiver's partition is down. One task's result can still be read before its messages have arrived, as a step returns before its own.
