# One link in the cluster stopped a whole `put --recursive`

**Who found it.** A model that tested the mount and had not written it.

**How it showed.** Where a mount had made one name a symbolic link, nothing was copied.

**Cause.** The copy asked for the link's bytes, to compare them.

**Fix.** A link or a pipe counts as different, and is replaced.

**Test.** `python/tests/test_mount.py`: `a_put_of_a_tree_replaces_a_link`.
