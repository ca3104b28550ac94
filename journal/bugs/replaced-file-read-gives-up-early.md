# A read gave up on an outage long before its timeout

**How it showed.** In the recorded histories: a read of a replaced file said that a partition was unavailable, after 3 s of a timeout of 300 s.

**Cause.** When its bytes are gone, a read looks at the path to say why. That look had 3 s, whatever the client's timeout.

**Fix.** It has what is left of the timeout, and at least 3 s.

**Test.** The story `a_read_waits_out_an_outage_of_its_path_to_learn_that_its_file_was_deleted`.

**Cost.** None.
