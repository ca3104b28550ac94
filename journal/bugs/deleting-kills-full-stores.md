# Removing jobs killed stores whose disks were full

**How it showed.** `deleting-kills-full-stores`: disks were filled to a reserve that was smaller than the tables. `job rm` then killed the stores, and again after a restart.

**Cause.** A checkpoint is written beside the old one, and after a deletion it wrote all that was left of each sparse pack anew. The reserve did not allow for that.

**Fix.** Each replica thread's largest checkpoint is kept free on top of the reserve. A checkpoint merges old packs only up to a third of the free disk. A store that is short of disk merges at once what a checkpoint has left sparse, and keeps no spare log files.

**Test.** `full_disks::a_store_is_short_of_disk_while_it_could_still_write_a_whole_checkpoint_and_deleting_ends_that`, and `a_sparse_pack_is_merged_only_when_there_is_room` in the store's tests of checkpoints.

**Cost.** A store refuses new work sooner, by the size of those checkpoints.
