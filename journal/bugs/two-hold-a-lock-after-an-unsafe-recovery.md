# After an unsafe recovery, two mounts could hold one lock

**How it showed.** In two kernel scenarios. A lock whose lease was forgotten went to a second holder at once, while the first could still save. And a lease that had passed on in the lost time came back, so its old holder renewed it with no error.

**Cause.** The lock service took no part in the repair.

**Fix.** A repair that follows a loss ends every lease. New locks wait for one lease's time, after which all old holders are fenced. Keeping the leases of partitions that lost nothing would be kinder, but no partition can tell that of itself.

**Test.** The two tests in the kernel scenarios' `locks.rs` that name an unsafe recovery.

**Cost.** Every holder gets an error after an unsafe recovery, and a new lock waits for up to 15 s.
