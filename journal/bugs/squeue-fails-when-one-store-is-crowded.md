# Slurm's listings depended on one store

**Found by** a model that tested the release and had not written it.

**How it showed.** While one store had no SQL session free, half of all `squeue` calls failed. One whose store was paused hung for as long as the pause.

**Cause.** A refusal for lack of sessions was final, and a query had no deadline.

**Fix.** Both lead to another try, in a new session. A try has 10 s at first, and twice as long each time.

**Test.** `crates/cli/tests/cluster/slurm`: `a_listing_waits_for_a_free_session`. The pause was tried only with the finder's script, once.

**Cost.** A listing that needs over 10 s is begun again, and one that needs over 160 s fails.
