# The first store waited for stores that had been removed

**Found by** a model that tested `e2210dd9`.

**How it showed.** With an empty folder, it never opened its port.

**Cause.** The mark named the stores of the time of the growth, and held up even a folder that cannot vote.

**Fix.** The mark's stores are renewed, and its version is kept. A folder without a log passes.

**Test.** `replicas::the_first_store_catches_up_from_an_empty_or_old_folder_after_its_first_peers_have_been_replaced`. It failed on a build from before the fix.
