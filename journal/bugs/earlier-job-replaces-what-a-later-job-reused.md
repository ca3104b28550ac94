# An earlier job replaced what a later job had reused

**Found by** a model that tested `e2210dd9`.

**How it showed.** The reuse came while the earlier job saved a large output.

**Cause.** Reuse keeps a receipt's inode, which was all that the commit expected.

**Fix.** [Claims on URLs](../claims-on-urls.md). The commit compares the jobs.

**Test.** The scenario `url_copies.rs`. The scenario needs the new rule to compile. The finder's script showed the bug before, and passes now.
