# A drained holder's last good copy was never taken

**Who found it.** A model that tested the fixes of drains, and had not written them.

**How it showed.** A holder was drained while it was down. A block then rotted on the three others, and the holder returned with it intact. The file stayed lost, and a drain exited with 0.

**Cause.** A volume that lacks only lost blocks drops its draining holders, so that drains end. The edit that added the returning holder's offer therefore dropped it too. That came with an earlier fix of drains.

**Fix.** The owner tells such a holder which blocks are wanted. The holder reads those, and reports only if one is intact. That voids the others' reports of the loss, so the volume keeps the finder until each has asked it.
Voiding them at every offer would never end: a holder with a rotten copy would offer it, be dropped, and offer it again.

**Test.** `copies::a_holder_that_was_drained_while_it_was_down_brings_a_lost_block_back`, and the kernel's `a_drained_holder_that_has_found_a_lost_block…`.
