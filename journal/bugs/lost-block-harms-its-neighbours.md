# One lost block took its whole volume out of scrubs, drains and `status`

**Found by** a model that tested the holders and had not written it.

**How it showed.** A drain exited with 0 before the volume's 49 sound files had moved. Those were never scrubbed, tasks that read them waited for ever after a move, and a removal failed.

**Cause.** A copy was whole or counted for nothing, and such a volume has no whole copy.

**Fix.** A copy that lacks only what all holders lack counts for the other blocks (`has_all_that_is_left`), and is scrubbed. From format 13, leaving holders are dropped once enough have such a copy.

**Test.** `copies::a_lost_files_neighbour_is_moved_by_a_drain_and_its_readers_do_not_wait`, `copies::a_lost_files_neighbour_is_still_scrubbed`.
