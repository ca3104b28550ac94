# second-drain-misses-a-last-copy

If a holder was drained while it was down, and a file has since been damaged on all its other holders, a new `node drain` can exit with 0 before the returned holder's good copy is taken. Erasing that holder then loses the file. Read such a file before you erase the holder.

**Who found it.** The test `copies::a_holder_that_was_drained_while_it_was_down_brings_a_lost_block_back`, in a run of all cluster tests at `c13ca890`. The test is unchanged, and will fail now and then.

**How it showed.** After the drain and the erasure, no holder had the bytes. With 32 to 48 tries at once, that happened in 3 of 96, and with the binary of `ddf19c2d` in 8 of 192. [Its script](../../../checks/known/second-drain-misses-a-last-copy) repeats the test.

**Likely cause.** [The earlier fix](../drained-holders-last-copy-is-never-taken.md) keeps the holder once it has reported the block. The drain probably does not wait for the returned holder's first reviews, and so finds no volume that needs it.

**Not fixed.** It has had no attempt. A drain of a holder that is up could wait until that holder has finished a review with every owner.
