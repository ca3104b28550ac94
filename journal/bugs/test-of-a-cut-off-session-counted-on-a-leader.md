# A test of a cut-off session counted on who leads

**How it showed.** Once, on a busy machine: in `an_open_session_leaves_a_store_that_is_cut_off_unless_it_would_lose_something`, a session that should have failed counted 0 mailboxes.

**Cause.** The test was wrong. One of its sessions is in a transaction, whose snapshot is older than the mailbox. If the session's own store led the mailbox's partition, the snapshot is still at hand after the cut, and 0 is right.
As a rule another store leads it, but a starved store hands its partitions over. The failure did not say which session it was, so we tried twelve mailboxes: the transaction counted 0 for one,
and lost another store's snapshot for the other eleven. The session without a transaction failed for all twelve, as it must.

**Fix.** The transaction reads all work partitions, so it needs another store, and must fail as before. Merely to accept its 0 would have let a partial answer pass.

**Test.** That one.

**Cost.** None.
