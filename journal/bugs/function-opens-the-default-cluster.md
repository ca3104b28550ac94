# A function opened the default cluster's access file

**How it showed.** We followed the Python guide on a cluster of `tablestack up`. A function that opened a `tablestack://` path failed with "access.toml is not an access file".

**Cause.** A function went through its worker only if it found no access file. It did find the default cluster's, which that cluster's workers hide, so the file read as empty.
By reading the code, a function on another cluster's worker, such as a `LocalCluster`'s, would have used the default cluster's files without any error. The tests ran on machines that have no default cluster.

**Fix.** A function goes through its worker unless it names an access file.

**Test.** `test_a_function_uses_its_own_cluster_though_its_user_has_a_local_one`, in `python/tests/test_like_a_pool.py`.
