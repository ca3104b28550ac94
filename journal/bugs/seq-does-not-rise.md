# A sender's `seq` repeated

**How it showed.** `seq-does-not-rise.py`: one sender's letters arrived with `seq` 0 and 0, after its mailbox was removed, and from tasks of one id in two jobs.

**Cause.** Senders numbered their messages, and a name can be used again.

**Fix.** A mailbox numbers all its messages as they arrive.

**Test.** `mailboxes::a_senders_numbers_rise_though_its_name_is_used_again`.

**Cost.** A sender's numbers have gaps where others' messages came between. That of a message in flight, in SQL, may yet change.
