# A leader freed nothing while it sent a copy

**How it showed.** `copying-stops-freeing`: a minute after the last file had been deleted, its 150 MiB were still on the leader's disk, and still being sent to an emptied store.

**Cause.** No checkpoint was taken while one was being sent, and only a checkpoint releases bytes.

**Fix.** The checkpoints that a quiet or full partition takes are now taken all the same. The sender holds its packs open, and already left out what had been freed.

**Test.** The scenario `full_disks::deleting_gives_the_disk_back_while_a_checkpoint_is_being_sent`.

**Cost.** The old packs stay on the disk until the transfer ends.
