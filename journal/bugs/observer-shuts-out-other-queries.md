# One observer's cursors shut out other observers

**Found by** a model that read the code.

**How it showed.** It had been a lead. With 512 open files, an observer opened cursors until it was refused, and then no other observer or submitter could query.

**Cause.** The files of queries were counted by role.

**Fix.** They are also counted by credential, which may have at most three times what it leaves free. Other stores learn the credential from format 15 on.

**Test.** `sql::crowding::open_cursors_take_only_a_share_of_a_stores_files` now also asks as a second observer. It fails on a build from before the fix.

**Cost.** One credential alone gets three quarters of what it got.

**Limit.** It can still take all 95 sessions of a store that has files enough.
