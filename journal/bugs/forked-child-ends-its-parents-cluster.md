# A forked child stopped its parent's cluster

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Inside `with LocalCluster()`, a forked child left by `sys.exit`. That stopped the parent's cluster and deleted its folder.

**Cause.** Only the hook at exit checked which process it was in, and the end of `with` did not.

**Fix.** Closing a client, and leaving an executor's block, do nothing in a process that has inherited them.

**Test.** `test_interruptions.py::test_a_forked_child_that_exits_leaves_its_parents_blocks_alone`. It fails with the package and the binary from before the fix.
