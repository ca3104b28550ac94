# `status` failed right after a restore that raised the number of copies

**Found by** a model that tested [the fix of forgotten copies](restore-forgets-the-number-of-copies.md), which had caused it.

**Cause.** `restore` waited for a healthy cluster first, and raised the numbers afterwards.

**Fix.** It raises them first.

**Test.** `a_restore_keeps_the_number_of_replicas_as_far_as_the_stores_go` asks `status` at once.
