# A lock file that each holder deletes had two holders

**How it showed.** Six processes on two mounts took a `flock`, began again if `fstat` counted no link, and deleted the file before they let go. They kept 1,790 of
1,798 increments, and two opens with `O_CREAT` failed with `ENOENT`.

**Cause.** The lock had rightly found the file nameless. Then the answer to a neighbour's earlier lookup arrived, and gave the name back before the `fstat`.
And an `O_CREAT` that lost a race to make the file looked it up only once, when it could be gone again.

**Fix.** Only a lookup that began after the name was found missing gives it back. An `O_CREAT` tries until it has made or found the file. An empty file can be
opened although it was deleted since its lookup, so that no run of deletions ends in `ESTALE`.

**Test.** `mount::locking::a_lock_file_that_each_holder_deletes_has_one_holder`. It is a race, and failed in 1 of 7 runs without the fix.
