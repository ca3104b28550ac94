# A grown cluster could not begin anew

**Found by** a model that tested `e2210dd9`.

**How it showed.** `--bootstrap` succeeded, and the store then waited for ever for erased stores.

**Cause.** The mark took the prepared folder for an old one, and the manual did not name it.

**Fix.** `--bootstrap` refuses beside the mark, and names it. So does the manual.

**Test.** `replicas::a_store_of_a_grown_cluster_is_bootstrapped_only_once_its_mark_is_deleted`. It failed on a build from before the fix.
