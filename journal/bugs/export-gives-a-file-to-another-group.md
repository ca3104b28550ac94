# An export gave a file to the worker's group

**Found by** a model that tested `e2210dd9`.

**How it showed.** A file of mode 0640 and a study's group became readable by the worker's group.

**Cause.** The mode was copied, but not the group or the ACL that it was meant for.

**Fix.** `outside/src/rights.rs` copies the owner, the group and the ACL, before the first byte is written and again before the rename. If the group cannot be kept, it gets only what everybody had.

**Test.** `test_an_export_keeps_the_owner_the_group_and_the_acl` in `test_disks.py`. It fails on a build of `e2210dd9`.
