# An intact file was called damaged after the stores' folders went back

**Found by** a model that read the code. Another reproduced it.

**How it showed.** The stores' folders went back to copies, and the holders' did not. A large file that had moved since failed as "damaged: no copy is intact" until its new holder had started and offered it.
Even with all nodes started together, the first read failed in 7 of 8 runs. No byte was lost, but an operator who believed the message might have deleted the file.

**Cause.** The old rows do not name the new holder, and every holder that they name denies the block. The error claimed more than the reader knew.

**Fix.** The error says what is known: the bytes are damaged or missing on every node that is known to keep them. The runbook already says to put back all folders.

| option | why not |
| --- | --- |
| [Take offers sooner](offer-for-an-open-volume-is-ignored.md) | It is done, and made the file readable once `status` exited with 0, in 4 of 4 runs. It does not help the first read |
| Ask every holder | No read could then fail while any holder is down |

**Test.** `restores::a_file_that_has_moved_since_the_copy_is_missing_until_its_new_holder_starts`.
