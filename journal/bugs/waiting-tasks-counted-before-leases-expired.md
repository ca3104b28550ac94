# A count that differed after a restart

**How it showed.** `room::packed_pages_give_the_same_answers` counted 56,020 rows with a `waits_for` before a restart, and 57,101 after.

**Cause.** Both answers were right. Workers that get no answer while they leave let their leases expire, and for those five seconds nothing changes. The test took two equal
answers in a row for the end of all change. Pausing the stores while the workers leave brings it about at will: the count then changes without any restart, and no other answer does.
[The runs](../bugs.md#two-tests-that-raced-with-the-system).

**Fix.** The test also waits until there is no lease, and no batch that may tell of a task.

**Test.** The same.

**Cost.** None.
