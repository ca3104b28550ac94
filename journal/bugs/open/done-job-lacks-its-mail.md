# done-job-lacks-its-mail

A job can be `done` a moment before its functions' messages are in their mailboxes, so a reader that empties a mailbox at once misses some. They arrive later. Wait for the number of messages that you expect.

**Who found it.** A model that tested the Python package.

**How it showed.** [Its script](../../../checks/known/python/done-job-lacks-its-mail.py) has the steps. The bug breaks J1 of [the promises](../../../checks/PROMISES.md). One run ended with:

    job 1 was done, and a mailbox had 29295 of its 30000 messages

**Likely cause.** A task's messages go from its partition to the mailbox's on a stream. The job's end does not wait for that stream. This is from reading.

**Not fixed.** No fix was tried.
