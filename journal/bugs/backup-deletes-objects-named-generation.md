# A backup deleted a user's objects whose names began with `generation-`

**Found by** a model that tested `e2210dd9`.

**How it showed.** A prefix had only `generation-1/reads.fq` and the like. A backup into it deleted them, and exited with 0.

**Cause.** The guard against foreign objects looked only at the first word of a key.

**Fix.** A key is a backup's only with sixteen hex digits and the name of a file that a backup's folder can have. Any other refuses the prefix.

**Test.** `test_a_backup_refuses_a_prefix_whose_objects_only_begin_like_its_own`.
