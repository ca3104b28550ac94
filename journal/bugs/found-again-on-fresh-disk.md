# `lost+found` defeated the guard on bootstrapping again

**How it showed.** `found-again-on-fresh-disk`: a store of a serving cluster was bootstrapped again on a new disk, and one crash later a saved file
was lost.

**Cause.** The guard wanted a folder without any entry, and a bootstrapped folder could vote at once.

**Fix.** It was mended already: [a bootstrapped folder gives no right to vote](../founding.md), whatever else is in it, and a receipt keeps the flag
from acting twice. The script passes.

**Test.** `a_new_machine_that_is_bootstrapped_into_a_serving_cluster_catches_up` and
`two_new_machines_that_are_bootstrapped_again_do_not_outvote_the_third` in `bootstrap.rs`.

**Cost.** None.
