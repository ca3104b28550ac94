# An earlier job won while it saved its folder

**Found by** a model that tested `e2210dd9`.

**How it showed.** A later job wrote and exported one file of that folder meanwhile. The earlier job then replaced it.

**Cause.** The worker compared the jobs before the save, and the commit expected only the folder's inode.

**Fix.** [Claims on URLs](../claims-on-urls.md). The commit compares the jobs, for each file.

**Test.** The scenario `url_copies.rs`, in which no worker looks first. The scenario needs the new rule to compile. The finder's script showed the bug before, and passes now.
